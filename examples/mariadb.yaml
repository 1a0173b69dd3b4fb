# yaml-language-server: $schema=../docs/test-file.schema.json
# MariaDB's REPEATABLE READ, checked as snapshot isolation. Expected: lost-update, G-single-item.
# Install it with: bin/install-database mariadb
duration: 20s
consistency-models: [snapshot-isolation]

database:
  plugin: mariadb
  nodes: 1
  options:
    version: "10.11"
    isolation: repeatable-read
    innodb-snapshot-isolation: false

faults: none
