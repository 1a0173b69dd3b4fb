# yaml-language-server: $schema=../docs/test-file.schema.json
# Two snapshots of one MariaDB server can see two commits in opposite orders.
# Expected on a busy machine: G-nonadjacent-item (long fork).
# Install it with: bin/install-database mariadb-long-fork
duration: 2m
consistency-models: [snapshot-isolation]

database:
  plugin: mariadb
  nodes: 1
  options:
    version: "10.11"
    isolation: repeatable-read
    innodb-snapshot-isolation: true

workload:
  shapes: observer

faults: none
