# yaml-language-server: $schema=../../docs/test-file.schema.json
# etcd whose members lose power or their disks. It needs root.
# Install it with: bin/install-database etcd-3.4
duration: 2m
consistency-models: [strong-serializable]

database:
  plugin: external
  nodes: 3
  volume-size: 1g
  options:
    client-command: exec python3 -B "${TEST_DIRECTORY}/../etcd/etcd_client.py"
    start-command: exec "${TEST_DIRECTORY}/../etcd/start-node.sh"

workload:
  workers: 16
  rate: 500

recording:
  keep-runs: 3

faults:
  interval: 6s
  random: [{kind: power-loss, target: all}, disk-stall, disk-full, disk-error]
