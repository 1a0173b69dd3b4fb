# A node that never answered passed if the plugin could not pin its reads

**Found by** an independent review, by reading. The simulator then reproduced it.

**How it showed.** A node hung. The driver failed over to the primary without naming the node that answered, which is optional, and `convergence` passed for the hung node.

**Cause.** An answer needed a ready node only if the plugin had named another one.

**Fix.** Every answer through an unpinned client counts only if the node is ready. A ready node behind such a driver still gets the credit for the primary's lists: only `openPinnedClient` or `setNode` can show the difference.

**Test.** `WorkerProcessTest.nodeThatRefusesReadsIsUnansweredAndDelaysNoOther` for the worker's result, and `SweepScenarioTest.unpinnedReadCountsOnlyForANodeThatIsReady` for the outcome.
