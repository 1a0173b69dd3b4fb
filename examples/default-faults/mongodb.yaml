# yaml-language-server: $schema=../../docs/test-file.schema.json
# One MongoDB replica set of 9 members, 7 of them voters, with its strongest concerns. Expected: valid.
# Install it with: bin/install-database mongodb-8.0
duration: 3m
consistency-models: [snapshot-isolation]

database:
  plugin: mongodb
  nodes: 9
  options:
    version: "8.0"
    read-concern: snapshot
    write-concern: majority
