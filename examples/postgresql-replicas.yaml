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

faults: none
