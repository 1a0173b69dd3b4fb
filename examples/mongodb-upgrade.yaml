# yaml-language-server: $schema=../docs/test-file.schema.json
# A rolling upgrade of one replica set from MongoDB 7.0 to 8.0, amid other faults. Expected: valid.
# Install it with: bin/install-database mongodb-upgrade
duration: 3m
consistency-models: [snapshot-isolation]

database:
  plugin: mongodb
  nodes: 3
  options:
    version: "7.0"

faults:
  interval: 6s
  duration: 3s
  random: [crash, partition, delay]
  schedule:
    - {at: 1m, kind: upgrade, version: "8.0"}
