# yaml-language-server: $schema=../../docs/test-file.schema.json
# Galera with causal reads and InnoDB's snapshot isolation, checked as snapshot isolation.
# Install it with: bin/install-database mariadb-10.11
duration: 4m
consistency-models: [snapshot-isolation]

database:
  plugin: mariadb
  nodes: 3
  options:
    innodb-snapshot-isolation: true
    wsrep-sync-wait: true

workload:
  rate: 1000

recording:
  keep-runs: 3

faults:
  interval: 15s # A fault is skipped while a restarted node is still joining.
  duration: 4s
  random: # Galera can need a manual bootstrap after faults of several nodes.
    - {kind: crash, target: one}
    - {kind: restart, target: one}
    - {kind: pause, target: one}
    - {kind: partition, target: one}

matrix:
  database.options.isolation: [repeatable-read, serializable]
  database.options.connect-to: [first, all]
