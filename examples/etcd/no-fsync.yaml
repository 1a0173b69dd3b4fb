# yaml-language-server: $schema=../../docs/test-file.schema.json
# etcd without fsync survives the crash, but not the power loss. Expected: lost-write.
# Install it with: bin/install-database etcd-3.4
duration: 30s
consistency-models: [strong-serializable]

database:
  plugin: external
  nodes: 3
  volume-size: 1g
  options:
    client-command: exec python3 "${TEST_DIRECTORY}/etcd_client.py"
    start-command: exec "${TEST_DIRECTORY}/start-node.sh" --unsafe-no-fsync

workload:
  workers: 16
  rate: 300

faults:
  schedule:
    - {at: 5s, duration: 1s, kind: crash, target: all}
    - {at: 15s, duration: 1s, kind: power-loss, target: all}
