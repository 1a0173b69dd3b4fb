# yaml-language-server: $schema=../docs/test-file.schema.json
# PostgreSQL 18 at SERIALIZABLE, with two streaming replicas. Expected: valid.
# Install it with: bin/install-database postgresql
duration: 60s
consistency-models: [serializable]

database:
  plugin: postgresql
  nodes: 3
  options:
    version: "18"
    isolation: serializable

faults:
  interval: 5s
  random: [crash, restart, pause]
