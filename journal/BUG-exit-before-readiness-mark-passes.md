# A restarted server that exited before its readiness mark passed `node-exits`

**Found by** an independent tester, on Redis.

**How it showed.** After a `crash`, the server committed an append and died before the next readiness check. Or a `clients` partition blocked the checks, and the server died after 8 s. Both runs exited with 0.

**Cause.** Only the coordinator's mark ended a start, and every exit before it but a crash by a signal was excused.

**Fix.** Worker statuses have each node's commit times, and the agent reports until when the port was closed. `FailedStartReviewer` keeps the node down until the statuses have arrived. An exit after a commit fails. An exit with an open port and blocked checks leaves `node-exits` not checked, because a server may listen before it has recovered. Commits do not count if the node also has some just before its port opened or just after its exit, which shows a driver that fails over silently.

**Test.** `RestartExitScenarioTest`, and `RestartExit` in the random schedules.

**Cost.** After a failed restart, the next one comes up to 2 s later, and up to 5 s if a worker process is silent. A correct server that listens early and exits in a `clients` partition gives exit code 2, unless its plugin declares the exit normal.

**What remains.** These exits still pass as failed starts:

- The server dies in its first transaction, before any commit or readiness check. Nothing tells that from an exit during recovery.
- The commit's worker process fails before it reports the commit, or the coordinator fails after that report and before it has logged the exit.
- The server commits and dies within 200 ms of its launch by a heal. The repeated heal starts it again at once, and the new commits look like a failover.
