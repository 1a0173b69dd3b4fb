# yaml-language-server: $schema=../../docs/test-file.schema.json
# Three Patroni nodes with synchronous replication, through failovers. Expected: valid.
# Install it with: bin/install-database patroni-3.0
duration: 2m
consistency-models: [serializable]

database:
  plugin: external
  nodes: 3
  options:
    client-command: >
      exec "${TEST_DIRECTORY}/run-installed.sh" /usr/bin/python3 "${TEST_DIRECTORY}/patroni_client.py"
    operations: key-range, secondary-index # At SERIALIZABLE, a pause exhausts the predicate locks.
    start-command: >
      exec "${TEST_DIRECTORY}/run-installed.sh" "${TEST_DIRECTORY}/start-node.sh" synchronous
    # Patroni stops and starts PostgreSQL in each failover, so only Patroni's own exits are judged.
    supervisor: true
    stop-timeout-ms: 60000

workload:
  workers: 16
  rate: 300

faults:
  schedule:
    - {at: 10s, duration: 12s, kind: crash, target: primaries}
    - {at: 45s, duration: 20s, kind: partition, target: primaries}
    - {at: 90s, duration: 12s, kind: restart, target: primaries}
