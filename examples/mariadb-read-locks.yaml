# yaml-language-server: $schema=../docs/test-file.schema.json
# mariadb-snapshot-isolation.yaml with locking reads. Expected: invalid, because LOCK IN SHARE MODE
# through a covering index returns rows that are newer than the snapshot.
# Install it with: bin/install-database mariadb-read-locks
duration: 30s
consistency-models: [snapshot-isolation]

database:
  plugin: mariadb
  nodes: 1
  options:
    version: "10.11"
    isolation: repeatable-read
    innodb-snapshot-isolation: true
    read-locks: share

faults: none
