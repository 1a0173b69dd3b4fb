# yaml-language-server: $schema=../docs/test-file.schema.json
# MongoDB 4.2.6 with a router, a config server and two shards of 3 nodes, under failovers.
# A resent commit can be reported as aborted although it committed. Expected: G1a.
# Install it with: bin/install-database mongodb-4.2.6-sharded
duration: 2m
consistency-models: [snapshot-isolation]

database:
  plugin: mongodb
  nodes: 8
  options:
    version: "4.2.6"
    shards: 2
    commit-attempts: 15

workload:
  workers: 64
  shapes: standard # The bug needs commits on both shards in a failover, and the other shapes have few.
  timeout: 15s # Longer than a failover, so that clients receive the result of a resent commit.

faults:
  interval: 6s
  duration: 5s
  random:
    - {kind: crash, target: primaries}
    - {kind: partition, target: primaries}
