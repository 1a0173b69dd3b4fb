# yaml-language-server: $schema=../docs/test-file.schema.json
# MongoDB 8.0, one replica set of 9 nodes, with its strongest concerns. Expected: valid.
# Install it with: bin/install-database mongodb
duration: 90s
consistency-models: [snapshot-isolation]

database:
  plugin: mongodb
  nodes: 9
  options:
    version: "8.0"
    read-concern: snapshot
    write-concern: majority

faults:
  interval: 5s
  duration: 5s
  random:
    - crash
    - restart
    - pause
    - partition
    - {kind: partition, shape: halves}
