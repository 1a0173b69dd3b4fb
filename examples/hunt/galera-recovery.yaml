# yaml-language-server: $schema=../../docs/test-file.schema.json
# Galera while one node at a time loses power, its disk or all its data. It needs root.
# Install it with: bin/install-database mariadb-10.11
duration: 3m
consistency-models: [snapshot-isolation]

database:
  plugin: mariadb
  nodes: 3
  volume-size: 1g
  options:
    isolation: serializable
    innodb-snapshot-isolation: true
    wsrep-sync-wait: true

workload:
  rate: 500

recording:
  keep-runs: 3

faults:
  interval: 15s
  duration: 3s
  random:
    - {kind: power-loss, target: one}
    - {kind: disk-stall, target: one}
    - {kind: disk-error, target: one}
    - {kind: wipe, target: one}
