# A process that hung in the stop passed if its wrapper waited for it

**Found by** an independent test of the fixes to stops.

**How it showed.** A server exited with 0, and its storage engine hung. The agent killed the engine and the wrapper after the stop timeout, and the run exited with 0.

**Cause.** `CleanStop` looked at the node's other processes only after the root had exited.

**Fix.** If the root still runs after 90% of the remaining time, they get SIGTERM, because a foreground `tail -f` defers a shell's trap. One that is alive at the deadline fails the stop. A wrapper that outlives all processes from before the stop does not.

**Test.** `CleanStopTest.processThatHangsUnderAWaitingWrapperExceedsTheTimeout`, with the control `foregroundCommandThatDefersATrapIsNoHang`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
