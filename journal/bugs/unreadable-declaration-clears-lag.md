# The plugin's declaration of a node as unreadable cleared its lag

**Found by** an independent test of clocks.

**How it showed.** A node of a multi-primary cluster stopped replicating, and the rereads logged its lag. `find-primaries` then omitted it under `unreadable-nodes: non-primaries`, and the run exited with 0.

**Cause.** Lag was one value of the node's status, which the exemption replaced.

**Fix.** `SweptNode` keeps the lag in a field of its own, which only a read that the node serves can clear.

**Test.** `SweepEvidenceScenarioTest.declarationAsUnreadableClearsNoLag`.
