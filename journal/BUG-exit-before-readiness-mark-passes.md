# A restarted server that exited before its readiness mark passed `node-exits`

**Found by** an independent tester, on Redis.

**How it showed.** After a `crash`, the server committed an append and died before the next readiness check. Or a `clients` partition blocked the checks, and the server died after 8 s. Both runs exited with 0.

**Cause.** Only the coordinator's mark ended a start, and every exit before it but a crash by a signal was excused.

**Fix.** Worker statuses have each node's commit times, and the agent reports until when the port was closed. `FailedStartReviewer` keeps the node down until the statuses have arrived. An exit after a commit fails. An exit with an open port and blocked checks leaves `node-exits` not checked, because a server may listen before it has recovered. A commit counts only if its node is known (`setNode`, or a cluster of one node), it started after the previous incarnation's exit, and it ended before the next one's launch.

The first fix inferred a silent failover from commits in the 2 s around the open port. A second tester showed on Redis that this errs both ways. At 0.5 transactions per second the windows were empty by chance, and a start that never listened failed `node-exits`. A transaction that waited for a connection fell into a window, and hid a real exit. The windows are gone.

**Test.** `RestartExitScenarioTest`, `WorkerProcessTest.statusHasNoCommitsOfANodeThatTheClientDidNotSet`, and `RestartExit` in the random schedules. `exitAfterACommitFailsIfTheWorkerCrashesAtOnce` is expected to fail.

**Cost.** After a failed restart, the next one comes up to about 1 s later, and up to 5 s if a worker process is silent. A correct server that listens early and exits in a `clients` partition gives exit code 2, unless its plugin declares the exit normal.

**What remains.** These exits still pass as failed starts:

- The cluster has several nodes, and the client does not call `setNode`. Nothing tells its commits from those of a driver that fails over (`exitAfterACommitFailsIfTheClientDoesNotSetTheNode`, expected to fail).
- The server dies in its first transaction, before any commit or readiness check. Nothing tells that from an exit during recovery.
- The commit's worker process fails before it reports the commit, or the coordinator fails after that report and before it has logged the exit.
- The server commits and dies within 200 ms of its launch by a heal. The repeated heal starts it again at once, and either incarnation may have served the commit.
- Every commit started within 250 ms of the previous incarnation's exit, or before it.
