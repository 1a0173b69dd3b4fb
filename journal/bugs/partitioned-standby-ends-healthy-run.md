# A standby that was cut off ended a healthy run

**Found by** an independent audit of the known issues.

**How it showed.** The standby lost its links to the coordinator and the recorders, but not to the other agents. It got no epoch, and ended the run on those agents.

**Cause.** A coordinator without an epoch borrowed each agent's current one, so the agents could not tell it from the active coordinator. `PartitionGuard` covered only partitions that ended at certain times, and not a restarted first coordinator.

**Fix.** Without an epoch, a coordinator attaches only to an agent that has no connected coordinator, and any coordinator with an epoch displaces it. A refusal sends it back to standing by. An end that it causes is `INTERRUPTED`, which the active coordinator can reopen. `PartitionGuard` is deleted.

**Test.** `FencingScenarioTest.standbyWithoutAnEpochLeavesTheAgentsOfTheActiveCoordinatorAlone`, `FencingTest.coordinatorWithoutAnEpochActsOnlyWhileNoOtherIsConnected`. `CutOffStandbyScenarioTest` passes unchanged.
