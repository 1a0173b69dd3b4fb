# yaml-language-server: $schema=../docs/test-file.schema.json
# Over a million transactions a second on 500 small machines, which run as 9 cells. Cluster 7 has a
# rare bug, so the run is invalid and names it. Without cluster-options, the store is correct.
#   once:             isoproof credentials examples/credentials
#   on 498 machines:  isoproof agent --coordinator root-1:7000,root-2:7000 --credentials credentials --firewall
#   on root-1:        isoproof run examples/cells.yaml
#   on root-2:        isoproof run examples/cells.yaml --standby 1
duration: 6m
consistency-models: [snapshot-isolation]
all-models: false # The verdicts of other models would delay a one-core checker by tens of seconds.

fleet:
  coordinators: [root-1:7000, root-2:7000]
  credentials: credentials
  agents: 498

database:
  plugin: reference
  nodes: 9
  clusters: 171
  options: {read-concern: local}
  cluster-options:
    c7: {bug: lost-update, bug-probability: 1e-5}

workload:
  workers: 102600
  rate: 1100000
