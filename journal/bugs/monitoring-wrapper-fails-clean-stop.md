# A wrapper that polls its server failed a clean stop

**Found by** an independent test of the fix for [wrappers' traps](clean-stop-signals-wrapper-after-server-exit.md), which caused it.

**How it showed.** A wrapper checked every 2 s that Redis was alive. In the stop it reported an unrequested exit, and the run exited with 4.

**Cause.** `CleanStop` stopped the server, and withheld the signal from the wrapper for 5 s.

**Fix.** Only a wrapper that waits for nothing but its server gets that time. Any other with a handler gets the signal as soon as its server has exited cleanly.

**Test.** `CleanStopTest.wrapperThatPollsItsServerStopsCleanly`.

**Open.** `set -e; server & trap 'kill $!' EXIT; wait` exits with 1 on its own, because its server is gone, and the run exits with 4. From outside, that is the same as a wrapper whose step after the server fails. Signalling the wrapper first would lose such steps, and give many servers two signals. `kill $! || true` avoids it. `CleanStopTest.exitTrapThatKillsTheExitedServerStopsCleanly` is expected to fail.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
