# yaml-language-server: $schema=../../docs/test-file.schema.json
# With asynchronous replication, an isolated primary acknowledges commits that the next one lacks.
# Expected: lost-write.
# Install it with: bin/install-database patroni-3.0
duration: 40s
consistency-models: [serializable]

database:
  plugin: external
  nodes: 3
  options:
    client-command: >
      exec "${TEST_DIRECTORY}/run-installed.sh" /usr/bin/python3 "${TEST_DIRECTORY}/patroni_client.py"
    operations: key-range, secondary-index # At SERIALIZABLE, a pause exhausts the predicate locks.
    start-command: >
      exec "${TEST_DIRECTORY}/run-installed.sh" "${TEST_DIRECTORY}/start-node.sh" asynchronous
    supervisor: true
    stop-timeout-ms: 60000

workload:
  workers: 16
  rate: 300

faults:
  schedule:
    - {at: 5s, duration: 20s, kind: partition, target: primaries}
