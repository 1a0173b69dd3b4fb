# yaml-language-server: $schema=../docs/test-file.schema.json
# PostgreSQL 12.3 misses a conflict on newly inserted rows at SERIALIZABLE. Expected: G2-item.
# Install it with: bin/install-database postgresql-12.3
duration: 60s
consistency-models: [serializable]

database:
  plugin: postgresql
  nodes: 1
  options:
    version: "12.3"
    isolation: serializable

faults: none
