# Three clusters of the reference store, each under its own faults. The second serves stale reads,
# so the run is invalid and names it. Without cluster-options, it is valid.
duration: 30s
database:
  plugin: reference
  nodes: 3
  clusters: 3
  cluster-options:
    c2: {bug: stale-read}
workload:
  rate: 3000
