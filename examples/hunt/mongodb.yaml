# yaml-language-server: $schema=../../docs/test-file.schema.json
# A replica set and a sharded cluster, with the concerns that MongoDB documents as snapshot isolation.
# Install it with: bin/install-database mongodb-8.0
duration: 4m
consistency-models: [snapshot-isolation]

database:
  plugin: mongodb
  nodes: 8
  options:
    read-concern: snapshot
    write-concern: majority

workload:
  rate: 1000

recording:
  keep-runs: 3

faults:
  interval: 12s # A fault is skipped while restarted nodes are still recovering.
  duration: 5s
  random: [crash, restart, pause, partition, step-down, clock-offset]

matrix:
  database.options.shards: [0, 2] # With a router and a config server, each shard has 3 nodes.
  database.options.read-from: [primary, replicas]
