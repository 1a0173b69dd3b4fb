# Two failed stops under a wrapper pass

**Found by** an independent tester of the fixes for stops under wrappers.

**How it shows.** A trap kills its hung server with SIGKILL and exits with 0. Or a polling wrapper's trap exits with 1 after a failed step. Both runs exit with 0.

**Cause.** `CleanStop` excuses a signal that a wrapper may send, and the code of a `kill` whose server has exited.

**No fix.** Correct wrappers have the same exit codes, so judging these [fails correct databases](BUG-monitoring-wrapper-fails-clean-stop.md).

**Test.** `CleanStopTest.hungServerThatItsWrapperKillsDoesNotStopCleanly` and `failedStepOfAPollingWrapperHasItsExitCode` are expected to fail.
