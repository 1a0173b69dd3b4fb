# A fault without any load counted as coverage after a takeover

**Found by** the second reader of the simulator's oracles, with fresh seeds (1059299).

**How it showed.** The coordinator's machine failed, and the only worker process hung or was lost before the takeover. The successor applied the run's only fault while no worker ran, and the run exited with 0.

**Cause.** Without a worker's clock, the successor resumed the plan at its predecessor's last sample after 2.5 s. The worker had run on after that sample, so the history had activity for the plan's times that the successor repeated. Coverage matched the fault with that earlier activity.

**Fix.** A successor resumes the plan only once a worker process reports the workload's time, or each cluster has a responsive one. It waits for at most `timeouts.startup`.

That left the activity of both passes in the repeated part of the plan: if the workers failed again there, a fault counted without load, and the commits of one pass hid an outage of the other. Such a successor now logs `PlanResumed` with the streams of the former clock. The load of a fault and each outage are measured on the timeline of one pass. Windows still use both, because either pass is time that was tested. The last pass excludes the sweep's samples, which under `heal` have times of the plan and looked like an outage (`samplesOfASweepUnderHealAreNoOutage`).

**Test.** In `PlanClockScenarioTest`: `successorAppliesNoFaultWhileTheWorkerHangs`, `successorAppliesNoFaultWhileALostWorkerIsReplaced`, `faultIsNoCoverageIfTheWorkerFailsAgainInTheRepeatedPartOfThePlan` and `outageCountsAlthoughTheOtherPassHasCommitsAtItsTimes`. Each fails without its fix. It was not reproduced with real processes.
