# The coordinator's structure

**Problem.** A night has to end in a verdict although any harness process can die in any phase, the coordinator included, on 1 to 1,000 machines.

## One event loop, level-triggered supervisors

A thread for each role would read well but needs locks on shared state. A callback state machine needs none but hides the order of phases. Neither was built. `EventLoop.runUntil(condition, timeout)` gives both properties: `RunPhases` is sequential code, every wait has a deadline by its signature, and one thread owns all state.

Each supervisor compares agents' reports with the desired state and repeats idempotent requests. The first start, a restart, a replaced machine and a takeover are therefore the same code. `heal` is that code too: it resumes the run with a stop request. Cleaning up alone would leave the history without a sweep or a seal, and the verdict `unknown`.

As a check, nine 15-second runs each had a random harness process killed at most phase boundaries: 53 kills, 27 of them of the coordinator. All nine ended valid and left no process.

## Decisions

| Question | Choice | Why |
|---|---|---|
| How does a standby detect a failure? | It polls the active coordinator | Fencing makes a wrong guess safe. A fenced coordinator must reach its successor before it may take over again, so two that are cut off from each other do not alternate. A takeover took 13 s |
| Restart a node on an emptied machine? | No | It would vote without the writes that it acknowledged, and the database would be blamed for a loss that the harness caused |
| How do `status` and `stop` reach a local run? | Through files | The run's loopback is in a private namespace. The metrics endpoint was first in the coordinator, where nothing could reach it; the launcher serves it now |
| How is a hang detected? | No CPU use for 2 minutes | It covers recorders, workers and the checker without a heartbeat in each. It misses a process that spins or is deadlocked while its timers run |
| Which faults hit primaries? | Each kind, every second time | Alternating over all faults, the first version, could leave a 60 s run without a crash of the primary |
| How are rates sampled? | Each worker status is spread over the following second | Statuses and samples have the same period, so a sample could otherwise catch none or two |

## Scale

`FleetRunTest` connects 1,000 simulated agents over mutual TLS to a real coordinator with real recorders. They confirm a fault only when all have received it, so a sequential fan-out fails the test. In one run on a busy 32-core machine, the fault was confirmed everywhere 278 ms after its scheduled time, and the coordinator used 0.5 cores and 352 MiB.

A partition is sent as a list of links, which is quadratic in the node count. partitions.md has measurements with 49 nodes.
