# yaml-language-server: $schema=../../docs/test-file.schema.json
# PostgreSQL at SERIALIZABLE under Patroni, with synchronous replication.
# Install it with: bin/install-database patroni-3.0
duration: 3m
consistency-models: [serializable]

database:
  plugin: external
  options:
    client-command: >
      exec "${TEST_DIRECTORY}/../patroni/run-installed.sh" /usr/bin/python3 "${TEST_DIRECTORY}/../patroni/patroni_client.py"
    operations: key-range, secondary-index
    start-command: >
      exec "${TEST_DIRECTORY}/../patroni/run-installed.sh" "${TEST_DIRECTORY}/../patroni/start-node.sh" synchronous
    supervisor: true
    stop-timeout-ms: 60000

workload:
  workers: 16
  rate: 300

recording:
  keep-runs: 3

faults:
  interval: 20s
  duration: 15s
  random: [crash, restart, pause, partition]

matrix:
  database.nodes: [3, 5]
