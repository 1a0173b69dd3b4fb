# A daemon that failed in every shutdown passed

**Found by** an independent tester of the fix for [a daemon's wrapper](BUG-daemon-wrapper-fails-clean-stop.md), which caused it.

**How it showed.** A daemon exited with 101 on SIGTERM, and its wrapper's trap with 1. The run exited with 0.

**Cause.** `CleanStop` excused the wrapper's code without reading the daemon's.

**Fix.** A daemon's code is judged like that of any server. Before Linux 6.15 it cannot be read, so `node-exits` is not checked. The same holds there for a node whose exit watcher was killed.

**Cost.** Before Linux 6.15, such runs exit with 2 instead of 0. A daemon can be declared as a service instead.

**Test.** `CleanStopTest`: `trapReportsTheFailureOfItsDaemon`, its variant `WithoutPidfds`, and `failedStopIsNotCleanWithoutAnExitWatcherOrPidfds`.
