# A daemon that failed in every shutdown passed

**Found by** an independent tester of the fix for [a daemon's wrapper](BUG-daemon-wrapper-fails-clean-stop.md), which caused it.

**How it showed.** A daemon exited with 101 on SIGTERM, and its wrapper's trap with 1. The run exited with 0.

**Cause.** `CleanStop` excused the wrapper's code without reading the daemon's.

**Partial fix.** An abnormal code of a daemon removes that excuse. Before Linux 6.15, the code of a reaped daemon cannot be read.

**Test.** `CleanStopTest.trapReportsTheFailureOfItsDaemon`. `trapReportsTheFailureOfItsDaemonWithoutPidfds` is expected to fail.
