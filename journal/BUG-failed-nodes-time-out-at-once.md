# One unanswered pass on failed nodes ends the sweep

**Found by** seed 4321147 of the run simulator.

**How it showed.** Every node had failed `convergence` for its lag when their machine rebooted. The sweep then failed with "has no node that answers every read", although the nodes were ready 3 s later. The run exited with 2 instead of 4.

**Cause.** A failed node times out at its first unanswered read, because waiting cannot change its status. But a sweep in which every node has timed out is unfinished.

**Test.** `SweepEvidenceScenarioTest.rebootOfNodesThatHaveAllFailedDoesNotEndTheSweep` is expected to fail.
