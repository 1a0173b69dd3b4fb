# A restarted server's exit passed under a restart loop, or during a service's start command

**Found by** an independent test of [the review of failed restarts](exit-before-readiness-mark-passes.md), on Redis.

**How it showed.** After a `crash`, the server committed about 100 transactions and got SIGSEGV before its readiness mark. The run exited with 0 if a loop started the server again, or if a service's start command had not returned yet.

**Cause.** Before the mark, the agent journaled only an exit of the main process, so the coordinator had nothing to review.

**Fix.** Two more cases are a failed start, which is reviewed like any other:

- Another process of the node listens on its port, and the earlier listener has exited. The event has the time of the last poll before that, so no commit of the later server counts.
- A heal's start command or `pid-command` fails, and no server listens.

**Test.** `NodeJournalTest.restartedServerThatItsWrapperReplacesIsAFailedStart` and `failedStartCommandIsAFailedStartOnlyIfItsServerHasExited`. The test's four cases now exit with 4, or with 2 in a `clients` partition. Correct setups with a temporary listener that commits nothing or [stops cleanly](temporary-server-fails-node-exits.md), or with three failed start commands before a good one, exit with 0.

**Cost.** A temporary server on the node's port that is not known to have stopped cleanly is listed as a failed start, and leaves `node-exits` not checked if it listens for 2 s in a `clients` partition. A service whose start command fails until the run's end now fails `node-exits`, as a foreground node does.

**What remains.** [A start command that retries](retrying-start-command-hides-exit.md) hides an exit. No event is journaled for a replaced server that listened for less than the poll interval of 200 ms, or that an earlier agent incarnation started. Nor is one journaled for a service's failed start outside a heal: the node's reported state is `EXITED` during the next start command, so that start's commits could count against it.
