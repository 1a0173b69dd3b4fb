# A fault is no coverage if the coordinator hangs before its confirmation (open)

**Found by** the second reader of the simulator's oracles, with fresh seeds (1002021, 1120080).

**How it showed.** An agent applied a fault under load. The coordinator hung before it read the reply, until after the workload. The fault did not count, so a run with only that fault exits with 2 instead of 0.

**Cause.** A fault's lateness is an upper bound that includes the delivery of the reply, and a fault that is late by more than the rest of the workload is no coverage.

**Fix.** None was attempted. The log would need the agent's own time of the effect on the workload's clock.

**Test.** `PlanClockScenarioTest.faultIsCoverageIfTheCoordinatorHangsBeforeItsConfirmation` is expected to fail.
