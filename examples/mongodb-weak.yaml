# yaml-language-server: $schema=../docs/test-file.schema.json
# With w: 1, an isolated primary acknowledges commits that are rolled back later. Expected: lost-write.
# Install it with: bin/install-database mongodb-weak
duration: 30s
consistency-models: [snapshot-isolation]

database:
  plugin: mongodb
  nodes: 3
  options:
    version: "8.0"
    write-concern: "1"

faults:
  interval: 5s
  duration: 6s
  random:
    - {kind: partition, target: primaries}
