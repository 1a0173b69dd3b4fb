# yaml-language-server: $schema=../docs/test-file.schema.json
# A full night on one 32-core machine: over 360 million transactions, and 33 GB of free disk.
# For a short version: bin/isoproof run examples/nightly.yaml --duration 5m
duration: 2h
consistency-models: [snapshot-isolation]

database:
  plugin: reference
  nodes: 9

workload:
  workers: 400 # They rotate through the default shapes.
  rate: 51000 # 2% above the goal, because a fault just before the end cannot be made up
  lookahead: 12 # fewer fsyncs by the recorders, which share the database's disk

faults:
  interval: 20s
  duration: 10s
  random:
    - crash
    - restart
    - pause
    - partition
    - {kind: partition, shape: halves}
    - {kind: partition, shape: bridge}
