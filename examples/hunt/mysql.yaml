# yaml-language-server: $schema=../../docs/test-file.schema.json
# One MySQL server with its default durability. Each level is checked as its own model.
# REPEATABLE READ is left out, because MySQL's manual says that its writes see newer rows than its reads.
# Install it with: bin/install-database mysql-8.4
duration: 2m

database:
  plugin: mariadb
  nodes: 1
  options:
    server: mysql
    version: "8.4"
    connection-parameters: allowPublicKeyRetrieval=true

workload:
  rate: 2000

recording:
  keep-runs: 3

faults:
  interval: 10s
  random: [crash, restart, pause]

matrix:
  database.options.isolation: [read-committed, serializable]
  database.options.read-locks: [none, update]
