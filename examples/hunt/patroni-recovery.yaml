# yaml-language-server: $schema=../../docs/test-file.schema.json
# PostgreSQL at SERIALIZABLE under Patroni, with synchronous replication, on nodes that lose power.
# It needs root.
# Install it with: bin/install-database patroni-3.0
duration: 3m
consistency-models: [serializable]

database:
  plugin: external
  nodes: 3
  volume-size: 1g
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
  interval: 25s
  duration: 5s
  random: [{kind: power-loss, target: all}, {kind: power-loss, target: primaries}, disk-stall]
