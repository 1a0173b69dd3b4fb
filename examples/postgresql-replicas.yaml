# yaml-language-server: $schema=../docs/test-file.schema.json
# A primary and its replicas can make two commits visible in opposite orders.
# Expected: G-nonadjacent-item (long fork).
# Install it with: bin/install-database postgresql-replicas
duration: 60s
consistency-models: [snapshot-isolation]

database:
  plugin: postgresql
  nodes: 3
  options:
    version: "18"
    isolation: repeatable-read
    read-from: all

workload:
  live-keys: 16
  key-distribution: uniform
  read-fraction: 0.8

faults: none
