# A wrapper's error code passed if its server had exited cleanly

**Found by** an independent test of the fix for [wrappers' traps](clean-stop-signals-wrapper-after-server-exit.md), which caused it.

**How it showed.** A wrapper's trap stopped a server and a storage engine, and passed on the engine's code 101. The run exited with 0.

**Cause.** `CleanStop` ignored every code of a wrapper that needed the signal after a clean server exit.

**Fix.** Only 1 and 127 are excused, which `kill` and `wait` return for a missing process. Neither is excused if another child of the wrapper exited with it, which the agent can read since Linux 6.15.

**Test.** `CleanStopTest.wrapperReportsTheFailureOfAnotherProcess`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
