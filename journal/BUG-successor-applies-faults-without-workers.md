# A fault without any load counted as coverage after a takeover

**Found by** the second reader of the simulator's oracles, with fresh seeds (1059299).

**How it showed.** The coordinator's machine failed, and the only worker process hung or was lost before the takeover. The successor applied the run's only fault while no worker ran, and the run exited with 0.

**Cause.** Without a worker's clock, the successor resumed the plan at its predecessor's last sample after 2.5 s. The worker had run on after that sample, so the history had activity for the plan's times that the successor repeated. Coverage matched the fault with that earlier activity.

**Fix.** A successor resumes the plan only once a worker process reports the workload's time, or each cluster has a responsive one. It waits for at most `timeouts.startup`.

**What remains.** The repeated part of the plan still has the activity of both passes. If the workers fail again within it, or return only after that timeout, a fault there counts without load. An outage there is missing from `max-outage`.

**Test.** `PlanClockScenarioTest.successorAppliesNoFaultWhileTheWorkerHangs` and `successorAppliesNoFaultWhileALostWorkerIsReplaced`. Both fail without the fix. `faultIsNoCoverageIfTheWorkerFailsAgainInTheRepeatedPartOfThePlan` is expected to fail. It was not reproduced with real processes.
