# yaml-language-server: $schema=../docs/test-file.schema.json
# A full night on separate machines. docs/fleet.md describes how to start their agents.
#   once:             isoproof credentials examples/credentials
#   on coordinator-1: isoproof run examples/fleet.yaml
#   on coordinator-2: isoproof run examples/fleet.yaml --standby 1
duration: 2h
consistency-models: [snapshot-isolation]
all-models: false # The verdicts of other models can delay a one-core checker by tens of seconds.

fleet:
  coordinators: [coordinator-1:7000, coordinator-2:7000]
  credentials: credentials
  agents: 20 # 9 for the database, 5 for recorders, 4 for workers, 2 for checkers

database:
  plugin: reference
  nodes: 9
  options: {read-concern: local} # Keeps the mean latency under the 8 ms that this rate allows.

workload:
  workers: 400
  processes: 4
  rate: 50000

recording:
  recorders: 5

faults:
  interval: 20s
  duration: 10s
  random:
    - crash
    - restart
    - pause
    - partition
    - {kind: partition, shape: halves}
  schedule: # These test the harness itself.
    - {at: 20m, duration: 1m, kind: crash, role: recorder, target: minority}
    - {at: 50m, kind: crash, role: worker, target: one}
    - {at: 80m, kind: crash, role: coordinator}

metrics-port: 9464
