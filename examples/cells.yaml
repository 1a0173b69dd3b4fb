# yaml-language-server: $schema=../docs/test-file.schema.json
# 360 million transactions in 6 minutes on 500 machines with one core, which run as 8 cells.
#   once:             isoproof credentials examples/credentials
#   on each machine:  isoproof agent --coordinator root-1:7000,root-2:7000 --credentials credentials --firewall
#   on root-1:        isoproof run examples/cells.yaml
#   on root-2:        isoproof run examples/cells.yaml --standby 1
duration: 6m
consistency-models: [snapshot-isolation]

fleet:
  coordinators: [root-1:7000, root-2:7000]
  credentials: credentials
  agents: 500

database:
  plugin: reference
  nodes: 9
  clusters: 170
  options: {read-concern: local}

workload:
  workers: 102000
  rate: 1020000
