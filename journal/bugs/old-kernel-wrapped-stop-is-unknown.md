# Before Linux 6.15, correct wrapped servers ended as `unknown`

**Found by** an independent test of [the stop rule](../stop-rule.md), which caused it.

**How it showed.** With `PIDFD_GET_INFO` failing, every run of a daemon, or of a Python restart loop that relays its server's output, exited with 2.

**Cause.** `CleanStop` demanded the server's code, which only the process that reaps it learns on those kernels.

**Fix.** That demand is removed: the wrapper's code stands in, as in 5c6cdd3. A subreaper would not help under a wrapper that reaps its server itself. For a daemon it would have to outlive the agent, and the exit watcher is a shell, which cannot call `prctl`.

**Test.** `CleanStopTest`: `restartLoopThatRelaysOutputStopsCleanlyWithoutPidfds` and `trapThatFailsToStopAnExitedDaemonStopsCleanly`.

**Cost.** On those kernels, a failed stop passes if such a wrapper does not report it. `trapReportsTheFailureOfItsDaemonWithoutPidfds` and `hungServerThatItsWrapperKillsDoesNotStopCleanlyWithoutPidfds` are expected to fail.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
