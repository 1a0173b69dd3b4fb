# The wrapper of a daemon failed a clean stop

**Found with** an independent test's script.

**How it showed.** A wrapper started `redis-server --daemonize yes`, and its trap ran `redis-cli shutdown`. That found no server and returned 1, and the run exited with 4.

**Cause.** The agent stops the server before it signals the wrapper. It excused the resulting code only after it had read a clean one from the server, and a daemon has none.

**Fix.** Codes 1 and 127 are also excused after a daemon's exit.

**Test.** `CleanStopTest.trapThatFailsToStopAnExitedDaemonStopsCleanly`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
