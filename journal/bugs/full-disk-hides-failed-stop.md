# A full disk hid a failed stop

**Found by** an independent test of faults.

**How it showed.** Three servers exited with 101 in their final stop on a full disk, and the run exited with 0.

**Cause.** The exit watcher could not write the code, and `CleanStop` took a missing code as a clean exit.

**Fix.** The code's file is allocated at the start and overwritten in place. A code that is still missing makes the stop unobserved, and `node-exits` is not checked. The first version also did that for a node whose exit watcher had been killed, which made every `heal` after a kill of the whole harness `unknown`. Such a node now stops like a service, without an exit code.

**Test.** `NodeJournalTest.exitCodeIsKeptOnAFullDisk` and `stopWhoseExitCodeCannotBeWrittenIsNotClean`, and `NodeExitCheckTest`.

**Without an exit watcher.** The failed stop of such a node counted as clean. The agent now reads its code from a pidfd: `CleanStopTest.failedStopIsNotCleanAfterTheExitWatcherWasKilled`.

That needs Linux 6.15. On earlier kernels only a parent or a tracer learns the code, and Yama commonly forbids tracing. `node-exits` is not checked there, which `failedStopIsNotCleanWithoutAnExitWatcherOrPidfds` tests.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
