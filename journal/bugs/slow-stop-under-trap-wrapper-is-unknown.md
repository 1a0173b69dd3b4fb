# A slow shutdown under a wrapper with a trap made the run unknown

**Found by** an independent test of the fix for [lost exit codes](wrapper-exit-code-lost-in-stop.md), which caused it.

**How it showed.** A server exited with 0 after 65% of the stop timeout, under a bash wrapper with an EXIT trap. The run exited with 2.

**Cause.** `CleanStop` signalled a wrapper with a handler after half of the timeout, in case only that handler stops the server. The wrapper exited, and the orphaned server's exit code was lost.

**Fix.** The wrapper [stays suspended](../stop-rule.md) for the whole timeout, so the code is read from the zombie on every kernel.

**Test.** `WrapperTrapTest.slowShutdownUnderATrapKeepsItsExitCode` and `CleanStopTest.serverThatExitsJustBeforeTheTimeoutStopsCleanlyWithoutPidfds`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
