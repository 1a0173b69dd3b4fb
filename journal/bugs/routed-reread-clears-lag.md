# Another node's answer cleared a node's lag

**Found by** an independent test of the sweep.

**How it showed.** A replica stopped replicating, and several passes saw that. The driver then routed its reads to the primary, and the run exited with 0.

**Cause.** `PendingReads` credited a list to the node that was asked.

**Fix.** A result names the node that served each list, and the list counts for that node, in its favour or against it. A node that lagged and no longer serves its reads is `lagging`.

**Test.** `SweepEvidenceScenarioTest.readThatAnotherNodeServesClearsNoLag` and `incompleteListCountsAgainstTheNodeThatServedIt`.
