# yaml-language-server: $schema=../docs/test-file.schema.json
# A Galera cluster with writes on all three nodes. Expected: lost-update.
# Install it with: bin/install-database galera
duration: 60s
consistency-models: [snapshot-isolation]

database:
  plugin: mariadb
  nodes: 3
  options:
    version: "10.11"
    isolation: repeatable-read

workload:
  workers: 18
  live-keys: 32

faults:
  interval: 8s
  duration: 4s
  random:
    - {kind: crash, target: one}
    - {kind: restart, target: one}
    - {kind: pause, target: one}
    - {kind: partition, target: one}
