# About 700,000 keys in ten clusters of nine nodes, with one worker process each.
duration: 68s
seed: 1
faults: none
database: {nodes: 9, clusters: 10}
workload: {workers: 1000, processes: 10, rate: 17000, appends-per-key: 2}
