# A node that hung after an unplanned restart passed, or was not checked

**Found by** a review of the simulator's oracle, which excused both cases.

**How it showed.** A node's machine rebooted, or `heal` restarted it, after its cluster's sweep. It never became ready again, and the run exited with 0. If that happened during the sweep, the run exited with 2 instead of 4.

**Cause.** A node counted as stopped by the harness until it was ready, however long it had been running, and no check judged a stopped node.

**Fix.** `NodeSupervisor` knows since when a restarted node and a majority of its cluster have been running. The sweep's timeout for silence begins then, and blames the node. A node that is still not ready `timeouts.recovery` into the final stop fails `node-exits`. Repeating the sweep instead would have missed a restart just before the final stop.

**Test.** `SweepEvidenceScenarioTest.nodeThatIsRestartedAfterItsSweepMustBecomeReady` and `nodeThatIsRestartedDuringItsSweepHasTheRecoveryTimeoutFromThenOn`.

`--leave-db-running` skips the final stop, so such a node still passed there. `RunPhases` now waits for the restarts in that case too: `SweepEvidenceScenarioTest.nodeThatHangsInARestartAfterItsSweepFailsIfTheDatabaseIsLeftRunning`. With `node-exits: false`, the test file has turned off the check that judges it.
