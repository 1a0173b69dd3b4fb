# A successor waited for workers whose machines were lost

**Found by** a rerun of the case in which a cell loses both coordinator machines, and with them all its workers.

**How it showed.** The run had a proven anomaly, and no verdict 250 s after the loss, in 2 of 2 runs.

**Cause.** Since cd24bf81, `WorkloadPhase.awaitWorkers` holds the plan for up to `timeouts.startup`, so that its faults have load. It also waited for lost machines, and then the sweep waited `timeouts.recovery` for a worker.

**Fix.** The wait ends once a cluster's worker processes are on lost machines and no agent can take them. The plan then goes on without load, as it does without a takeover, and `PlanResumed` keeps its faults from counting. Once an anomaly is proven, the sweep does not wait either. Otherwise it does, because a machine that is only rebooting can still give the run its verdict.

**Cost.** If the only worker machine reboots for longer than `timeouts.agent` during a takeover, that time is missing from the coverage.

**Test.** `AnnouncedAnomalyScenarioTest.successorDoesNotAwaitWorkersWhoseMachinesAreLost`.
