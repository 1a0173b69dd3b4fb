# One unanswered pass on failed nodes ended the sweep

**Found by** seed 4321147 of the run simulator.

**How it showed.** Every node had failed `convergence` for its lag when their machine rebooted. The sweep then failed with "has no node that answers every read", although the nodes were ready 3 s later. The run exited with 2 instead of 4.

**Cause.** A failed node timed out at its first unanswered read, because waiting cannot change its status. But a sweep in which every node has timed out is unfinished.

**Fix.** It times out at once only while another awaited node answers. Otherwise it gets the usual timeout.

**Test.** `SweepEvidenceScenarioTest.rebootOfNodesThatHaveAllFailedDoesNotEndTheSweep`.

**Cost.** If no node answers, a successor waits `timeouts.recovery` again for nodes that had failed for their silence.
