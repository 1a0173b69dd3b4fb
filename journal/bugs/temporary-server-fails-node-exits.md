# A temporary server that stopped cleanly failed `node-exits`

**Found by** an independent test of [the fix for restart loops](exit-before-readiness-has-no-event.md), which caused it.

**How it showed.** After a `crash`, a start script ran Redis on the node's port for a migration, shut it down, and started it again. Workers committed on the first server, and the run exited with 4.

**Cause.** The agent did not read the exit code of a replaced server.

**Fix.** It reads the code. With 0 or 143, the server's replacement is no failed start.

**Cost.** Under a restart loop, an unrequested exit with one of these codes passes before readiness.

**What remains.** Before Linux 6.15, the code of a reaped process cannot be read, so the run still exits with 4. Excusing an unknown code would pass every crash under a restart loop there. The test is skipped on those kernels.

**Test.** `NodeJournalTest.temporaryServerThatStopsCleanlyIsNoFailedStart`.
