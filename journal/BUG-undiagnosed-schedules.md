# A random schedule violates the oracle (open)

**Found by** a batch of the run simulator.

| Seed | How it showed |
|---|---|
| 3881854 | `step SWEEP takes 14979 ms`. A worker's machine has a broken route, and the coordinator crashes. The worker moves 10.3 s after the workload |

**Cause.** Not diagnosed. It may be an error of the product or of the oracle. A guess is that `TimingOracle` lacks the wait before a worker moves.

**Test.** `RunSimulationTest.undiagnosedSchedulesKeepTheInvariants` is expected to fail.
