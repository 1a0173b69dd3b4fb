# A daemon that failed in every shutdown passed

**Found by** an independent test of the fix for [a daemon's wrapper](daemon-wrapper-fails-clean-stop.md), which caused it.

**How it showed.** A daemon exited with 101 on SIGTERM, and its wrapper's trap with 1. The run exited with 0.

**Cause.** `CleanStop` excused the wrapper's code without reading the daemon's.

**Fix.** A daemon's code is judged like that of any server. Before Linux 6.15, `node-exits` is not checked for a node whose exit watcher was killed.

**Open.** Before Linux 6.15, a daemon's code cannot be read. Reporting `not-checked` there [made correct setups exit with 2](old-kernel-wrapped-stop-is-unknown.md), and was undone.

**Test.** `CleanStopTest`: `trapReportsTheFailureOfItsDaemon` and `failedStopIsNotCleanWithoutAnExitWatcherOrPidfds`. `trapReportsTheFailureOfItsDaemonWithoutPidfds` is expected to fail.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
