# yaml-language-server: $schema=../../docs/test-file.schema.json
# A Galera cluster whose first node runs every transaction. Expected: valid.
# Install it with: bin/install-database mariadb-10.11
duration: 3m
consistency-models: [serializable]

database:
  plugin: mariadb
  nodes: 3
  options:
    version: "10.11"
    isolation: serializable
    connect-to: first
