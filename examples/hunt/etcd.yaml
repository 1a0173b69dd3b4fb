# yaml-language-server: $schema=../../docs/test-file.schema.json
# etcd with its default fsync and linearizable reads.
# Install it with: bin/install-database etcd-3.4
duration: 2m
consistency-models: [strong-serializable]

database:
  plugin: external
  options:
    client-command: exec python3 -B "${TEST_DIRECTORY}/../etcd/etcd_client.py"
    start-command: exec "${TEST_DIRECTORY}/../etcd/start-node.sh"
    program-faults: step-down, compact

workload:
  workers: 16
  rate: 500

recording:
  keep-runs: 3

matrix:
  database.nodes: [3, 5]
  faults.random:
    - [crash, restart, pause, partition]
    - [compact, {kind: step-down, target: primaries}, packet-loss, delay]
