# yaml-language-server: $schema=../../docs/test-file.schema.json
# etcd while members are removed, wiped and added again, and its history is compacted. Expected: valid.
# Install it with: bin/install-database etcd-3.4
duration: 2m
consistency-models: [strict-serializable]
database:
  plugin: external
  options:
    client-command: exec python3 -B "${TEST_DIRECTORY}/etcd_client.py"
    initialize-command: touch founder
    start-command: exec python3 -B "${TEST_DIRECTORY}/join_node.py"
    program-faults: remove-member, wipe, compact
    # A new member exits if it cannot confirm the list of members. It then joins again.
    normal-exit-pattern: cannot fetch cluster info from peer urls|error validating peerURLs
workload:
  workers: 16
  rate: 500
faults:
  interval: 10s
  duration: 3s
  random: [remove-member, wipe, compact]
