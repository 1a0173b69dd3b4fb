# Two failed stops under a wrapper pass

**Found by** an independent test of the fixes for stops under wrappers.

**How it shows.** A trap kills its hung server with SIGKILL and exits with 0. Or a polling wrapper's trap exits with 1 after a failed step. Both runs exit with 0.

**Cause.** `CleanStop` excused a signal that a wrapper may send, and the code of a `kill` whose server has exited.

**Partial fix.** A server's code always counts, and a server that does not ignore the signal has timed out before its wrapper can kill it. [Cases 2 and 5](../stop-rule.md#cases-that-look-the-same-from-outside) remain.

**Test.** `CleanStopTest.hungServerThatItsWrapperKillsDoesNotStopCleanly`. Its variant `WithoutPidfds` and `failedStepOfAPollingWrapperHasItsExitCode` are expected to fail.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
