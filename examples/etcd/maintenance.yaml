# yaml-language-server: $schema=../../docs/test-file.schema.json
# etcd under two faults that its client program applies. Expected: valid.
# Install it with: bin/install-database etcd-3.4
duration: 1m
consistency-models: [strict-serializable]
database:
  plugin: external
  options:
    client-command: exec python3 -B "${TEST_DIRECTORY}/etcd_client.py"
    start-command: exec "${TEST_DIRECTORY}/start-node.sh"
    program-faults: step-down, compact
workload:
  workers: 16
  rate: 500
faults:
  duration: 1s
  random: [compact, {kind: step-down, target: primaries}]
