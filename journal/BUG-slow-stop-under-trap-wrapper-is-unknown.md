# A slow shutdown under a wrapper with a trap made the run unknown

**Found by** an independent tester of the fix for [lost exit codes](BUG-wrapper-exit-code-lost-in-stop.md), which caused it.

**How it showed.** A server exited with 0 after 65% of the stop timeout, under a bash wrapper with an EXIT trap. The run exited with 2.

**Cause.** `CleanStop` signalled a wrapper with a handler after half of the timeout, in case only that handler stops the server. The wrapper exited, and the orphaned server's exit code was lost.

**Fix.** Before the signal, `ExitCodeReader` opens a pidfd of the server. Since Linux 6.15 that keeps the exit code, whichever process reaps the server.

**Partial fix for earlier kernels.** Half of the timeout now applies only to a server that ignores the signal. Any other server gets 90%. The last 10% remain for a server that handles the signal without exiting, and that its wrapper stops in another way: the agent cannot tell it from a slow one. A server that exits in the last 10% still makes the run `unknown`, unless its wrapper waits for it and exits with 0.

**Test.** `WrapperTrapTest.slowShutdownUnderATrapKeepsItsExitCode`. `CleanStopTest.serverThatExitsJustBeforeTheTimeoutStopsCleanly` covers the last 10%. Its variant `WithoutPidfds` is expected to fail.
