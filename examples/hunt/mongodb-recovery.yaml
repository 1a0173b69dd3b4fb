# yaml-language-server: $schema=../../docs/test-file.schema.json
# A replica set whose members lose power, disks or all their data. It needs root.
# Install it with: bin/install-database mongodb-8.0
duration: 3m
consistency-models: [snapshot-isolation]

database:
  plugin: mongodb
  nodes: 3
  volume-size: 1g
  options:
    read-from: replicas
    commit-attempts: 2

workload:
  rate: 1000

recording:
  keep-runs: 3

faults:
  interval: 12s
  duration: 3s

matrix:
  faults.random:
    - [{kind: power-loss, target: all}, disk-stall, disk-full, disk-error]
    - [remove-member, wipe, partition]
