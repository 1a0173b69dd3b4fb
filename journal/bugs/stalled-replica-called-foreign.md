# One stalled replica cancelled the sweep of `heal`

**Found by** an independent review, by reading, and reproduced by an independent test of the operator's tools.

**How it showed.** A replica stalled before it applied the marker. `heal` said that its data was not this run's, swept no node, and sealed the history as `unknown`. Undisturbed, the run exited with 4.

**Cause.** Any node without the marker ended the cluster's sweep.

**Fix.** A stalled replica and a replaced one return the same empty list, so the other nodes decide. If most have the marker, the others fail `convergence` and are not read, so that foreign lists prove nothing. Half suffice for managed nodes, whose directories the agents verify. One node with the marker is not enough: it may be a stale replica of a primary that was replaced, and a confirmation would then prove a false loss. In that case the reason names both explanations.

**Test.** `SweepScenarioTest.healFailsAReplicaWithoutTheMarkerAndSweepsTheOthers` and `healDoesNotSweepIfMostNodesLackTheMarker`.
