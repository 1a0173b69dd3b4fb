# The exit code of a server that its wrapper restarted in a stop was ignored

**Found by** reading.

**How it showed.** A restart loop's first server exited with 0, its second with 101, and the stop passed. A trap with `kill -9` killed the second server unnoticed.

**Cause.** Only the servers from before the stop were judged, and the wrapper got its signal while the second one ran.

**Fix.** A server that listens before the wrapper's signal is stopped like the first. The code of every server that the agent signals counts.

**Test.** `CleanStopTest.restartedServerIsJudgedBeforeItsWrapperCanKillIt`.

**Cost.** A server that exits abnormally on a signal shortly after it begins to listen now fails the stop of a restart loop, as it does without a wrapper.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
