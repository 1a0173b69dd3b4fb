# yaml-language-server: $schema=../../docs/test-file.schema.json
# A MySQL 8.4 server that you start, so without faults. It needs the database and the user
# isoproof, whose password is in MYSQL_PASSWORD. REPEATABLE READ is left out, because MySQL's manual
# says that its writes see newer rows than its reads.
duration: 2m

database:
  plugin: mariadb
  attach: 127.0.0.1:3306
  options:
    password: {env: MYSQL_PASSWORD}
    connection-parameters: allowPublicKeyRetrieval=true

workload:
  rate: 2000

recording:
  keep-runs: 3

matrix:
  database.options.isolation: [read-committed, serializable]
  database.options.read-locks: [none, update]
