# yaml-language-server: $schema=../../docs/test-file.schema.json
# One MariaDB server with InnoDB's snapshot isolation. Each level is checked as its own model.
# Expected: a busy machine can show a long fork at repeatable-read, and a crash can lose an append
# that was read but not acknowledged (journal/hunt.md).
# Install it with: bin/install-database mariadb-10.11
duration: 2m

database:
  plugin: mariadb
  nodes: 1
  options:
    innodb-snapshot-isolation: true

workload:
  rate: 2000

recording:
  keep-runs: 3

faults:
  interval: 10s
  random: [crash, restart, pause]

matrix:
  database.options.isolation: [read-committed, repeatable-read, serializable]
  database.options.read-locks: [none, update]
