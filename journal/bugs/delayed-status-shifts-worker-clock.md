# A worker process got a wrong origin of the workload from a delayed status

**Found by** the whole-run simulator (seed 802335), and diagnosed by the second reader of its oracles.

**How it showed.** A worker process restarted just before a 4 s partition of the coordinator. It then believed that the workload was 4 s older than it was. It stopped that much too early, and recorded its activity for times that much too late.

**Cause.** The coordinator takes a process's clock offset from its least delayed status, but sent the start in reply to the first one. That status can have waited for a whole partition or hang, and a process ignores any later start.

**Fix.** `ReportBacklogs` detects an interruption of an agent's reports. If a process's first status arrives within 500 ms after one, the start waits for a later status, which costs up to 1.5 s. A report that took 500 ms longer to arrive than the one before it is an interruption too (seed 3542466). A hang of the agent below 1.5 s, plus the longer report interval of a large fleet, still shifts the origin by its length.

**Test.** `WorkerClockScenarioTest`, `DelayedStatusScenarioTest`, and `PlanClockScenarioTest.workerWhoseFirstStatusIsDelayedGetsTheOriginOfTheWorkload`. Without the fix, the origin is off by 6.8 s. It was not reproduced with real processes.
