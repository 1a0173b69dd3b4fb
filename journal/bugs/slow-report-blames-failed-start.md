# Slow reports attributed an earlier commit to a failed start

**Found by** an independent test of the health checks, on a fleet with a delaying proxy.

**How it showed.** The reports of the workers' agent took 0.4 s. After a `crash`, a start that never listened "committed a transaction after its restart", and a correct database exited with 4.

**Cause.** A commit was dated by its report's arrival, which is only an upper bound. The last commit before the crash seemed to start after it.

**Fix.** A report says when its agent got the reply to the previous one, which gives a lower bound. A commit counts only if it lies within the incarnation under both bounds, for the worker's agent and the node's.

**Cost.** Reports have one more field. On a slow link, a commit within about a round trip of either end of the incarnation does not count.

**Test.** `RestartExitScenarioTest.slowReportsDoNotAttributeAnEarlierCommitToAFailedStart`, with the control `exitAfterACommitFailsDespiteSlowReports`.

**Superseded.** [Every unrequested exit now fails](exit-before-readiness-mark-passes.md), and `NodeExitScenarioTest` replaces that test.
