# A restarted server that exited before its readiness mark passed `node-exits`

**Found by** an independent test, on Redis.

**How it showed.** After a `crash`, the server committed an append and died before the next readiness check. Or a `clients` partition blocked the checks, and the server died after 8 s. Both runs exited with 0.

**Cause.** Only the coordinator's mark ended a start, and every exit before it but a crash by a signal was excused.

**The first design,** since deleted. Worker statuses have each node's commit times, and the agent reports until when the port was closed. `FailedStartReviewer` keeps the node down until the statuses have arrived. An exit after a commit fails. An exit with an open port and blocked checks leaves `node-exits` not checked, because a server may listen before it has recovered. A commit counts only if its node is known (`setNode`, or a cluster of one node), it started after the previous incarnation's exit, and it ended before the next one's launch.

The first fix inferred a silent failover from commits in the 2 s around the open port. A second test showed on Redis that this errs both ways. At 0.5 transactions per second the windows were empty by chance, and a start that never listened failed `node-exits`. A transaction that waited for a connection fell into a window, and hid a real exit. The windows are gone.

That evidence was lost if the worker process crashed before its next status, or the coordinator after it. So a process reports a node's first commit after a gap of 1 s at once, and repeats it in later statuses.

**Its tests were** `RestartExitScenarioTest`, `NodeCommitTimesTest`, `WorkerProcessTest.statusHasNoCommitsOfANodeThatTheClientDidNotSet`, and `RestartExit` in the random schedules. Without the review, all 11 scenarios that expect exit code 4 or 2 fail.

**Its cost.** After a failed restart, the next one comes up to about 1 s later, and up to 5 s if a worker process is silent. A correct server that listens early and exits in a `clients` partition gives exit code 2, unless its plugin declares the exit normal. A worker process prints up to one more status a second for each node on which it commits less than once a second.

**What it could not decide.** A correct server may listen, and exit in its recovery (`exitInRecoveryPasses`). In these cases the harness has the same evidence as in that run, so failing them would fail that server too. Each test was expected to fail.

| The exit passes if | Because | Test |
|---|---|---|
| The cluster has several nodes, and the client does not call `setNode` | A driver that fails over silently has the same commits | `exitAfterACommitFailsIfTheClientDoesNotSetTheNode` |
| The server dies in its first transaction | It has answered no commit and no check | `exitInTheFirstTransactionFails` |
| No report of the commit survives: the worker's machine fails first, its process within milliseconds, or both its process and the coordinator | Only the client saw the reply. The history may have it, but without a time on the node's clock | `exitAfterACommitFailsIfTheWorkersMachineFailsAtOnce` |
| Every reported commit started before the previous incarnation's exit or within 250 ms of it, or ended within 250 ms of the next launch, as when a heal is repeated at once | Either incarnation may have served it | `exitAfterACommitThatStartedBeforeTheCrashFails` |

**Fix.** Only the user knows whether a correct server exits in its recovery. So every unrequested exit fails, ready or not, unless the plugin declares it normal. The commit times, their conversion between three clocks and the review are deleted, and so are the oracle's two exemptions that repeated them. The price is exit code 4 for a correct server that exits in its recovery without a declaration. `NodeExitScenarioTest` has the rule as a table.
