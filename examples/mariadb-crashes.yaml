# yaml-language-server: $schema=../docs/test-file.schema.json
# MariaDB shows a commit to other transactions before it is durable. Expected: lost-write of an append
# that was read but not acknowledged. With server-arguments: --log-bin --sync-binlog=1, none is lost.
# Install it with: bin/install-database mariadb-crashes
duration: 2m
consistency-models: [read-committed]

database:
  plugin: mariadb
  nodes: 1
  options:
    version: "10.11"
    isolation: read-committed

workload:
  shapes: observer

faults:
  interval: 2s
  duration: 200ms
  random: [crash]
