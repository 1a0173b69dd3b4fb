# A page of unreadable keys hid the lost writes of later keys

**Found by** an independent review, by reading. The simulator then reproduced it.

**How it showed.** Every node failed each key of the checker's first page, and a later key had lost a write. The run exited with 2 instead of 1. After a first fix, it still did if the unreadable pages took longer than `timeouts.recovery`.

**Cause.** A node that had timed out and answered for no key of a page was taken for dead. That ended the reads on all nodes.

**Fix.** If no node answers for a page, all of them stay active. The checker's page tells which keys a node has served before, and those are read first. After `timeouts.recovery` without an answer, only they are read, so unreadable keys cost no further timeout. A served key is retried for `timeouts.recovery`, because a fresh seed (3033922) lost a proof to one transient failure. The reads end when a page of served keys gets no answer in that time. A loss that the sweep has seen in any read is therefore confirmed. One in a key that no read has reached by then still gives 2.

**Cost.** A database that dies during the reads now costs one query of the checker for each remaining page, twice. Not measured on a large history.

**Test.** `UnreadableKeyScenarioTest.pagesThatNoNodeReadsHideNoLossOnALaterPage`, `unreadablePagesThatOutlastTheRecoveryTimeoutHideNoLoss` and `transientFailureOfARereadHidesNoLossAfterEveryNodeHasTimedOut`.
