# yaml-language-server: $schema=../../docs/test-file.schema.json
# PostgreSQL at SERIALIZABLE, with two streaming replicas. Expected: valid.
# Install it with: bin/install-database postgresql-18
duration: 3m
consistency-models: [serializable]

database:
  plugin: postgresql
  nodes: 3
  options:
    version: "18"
    isolation: serializable
