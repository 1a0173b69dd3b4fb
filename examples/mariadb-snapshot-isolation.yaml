# yaml-language-server: $schema=../docs/test-file.schema.json
# mariadb.yaml with innodb_snapshot_isolation switched on. Expected: no lost update. It is valid with
# --set workload.shapes=standard, but the shape observer can prove a long fork on a busy machine.
# Install it with: bin/install-database mariadb-snapshot-isolation
duration: 20s
consistency-models: [snapshot-isolation]

database:
  plugin: mariadb
  nodes: 1
  options:
    version: "10.11"
    isolation: repeatable-read
    innodb-snapshot-isolation: true

faults: none
