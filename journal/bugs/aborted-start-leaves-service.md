# A service outlived the run whose end had killed its start command

**Found by** an independent review of [the fix for hung start commands](hung-start-command-delays-exit.md), which caused it.

**How it showed.** A run was stopped while `supervisorctl start` waited for Redis. The run exited, and Redis kept running.

**Cause.** The server is a child of the manager, so killing the start command did not reach it. A failed start stores no process, so nothing stopped it later.

**Fix.** After it has killed a start command, the agent runs the service's stop command, for at most the plugin's stop timeout.

**Test.** `ServiceNodeTest.endOfTheRunStopsAServiceThatItsManagerIsStillStarting`.
