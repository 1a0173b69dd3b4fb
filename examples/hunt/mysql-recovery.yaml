# yaml-language-server: $schema=../../docs/test-file.schema.json
# One MySQL server that loses power or its disk. It needs root.
# Install it with: bin/install-database mysql-8.4
duration: 3m

database:
  plugin: mariadb
  nodes: 1
  volume-size: 1g
  options:
    server: mysql
    version: "8.4"
    isolation: serializable
    connection-parameters: allowPublicKeyRetrieval=true

workload:
  rate: 2000

recording:
  keep-runs: 3

faults:
  interval: 10s
  random: [power-loss, disk-stall, disk-full, disk-error]
