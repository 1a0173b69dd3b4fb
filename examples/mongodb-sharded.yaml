# yaml-language-server: $schema=../docs/test-file.schema.json
# MongoDB 8 with a router, a config server and two shards of 3 nodes, while chunks move and
# primaries step down. Expected: valid.
# Install it with: bin/install-database mongodb-8.0
duration: 2m

database:
  plugin: mongodb
  nodes: 8
  options:
    shards: 2

workload:
  workers: 32

faults:
  duration: 1s
  random:
    - {kind: move-chunk, target: one}
    - step-down
    - {kind: step-down, mode: forced}
