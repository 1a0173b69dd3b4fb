# yaml-language-server: $schema=../docs/test-file.schema.json
# Two versions at two isolation levels. Expected: write skew only in 12.3 at SERIALIZABLE.
# Install them with: bin/install-database postgresql postgresql-12.3
# Run them with: bin/isoproof campaign examples/postgresql-matrix.yaml --seeds 3
duration: 30s

database:
  plugin: postgresql
  nodes: 1

faults: none

matrix:
  database.options.version: ["12.3", "18"]
  database.options.isolation: [repeatable-read, serializable]
