# A correct server in a piped restart loop failed its stop

**Found by** an independent test of [the stop rule](../stop-rule.md), which caused it.

**How it showed.** Under `while :; do server; sleep 1; done | tee log`, a correct server with a shutdown of 6 s and a stop timeout of 20 s gave exit code 4. So did a loop with an EXIT trap.

**Cause.** The loop runs in a subshell, and only the root got the signal after the server's exit. The loop started further servers. The last one counted as a remaining process, and had only the rest of the first timeout, which could be nothing.

**Fix.** The inner wrappers of a restarted server get the signal after its exit. The search for new servers goes on while any wrapper runs. A command that a wrapper starts after its server's exit has a timeout of its own, and any process has 2 s after its signal. Signalling all wrappers after the first server's exit would skip the step of `{ server; step; } | tee`.

**Test.** `CleanStopTest`: `serverThatAPipedLoopRestartsGetsItsOwnTimeout`, `pipedRestartLoopEndsAfterOneRestart` and `processThatGetsItsSignalJustBeforeTheTimeoutHasTimeToExit`. The test's processes now have the marker, as a node's do; without it, none that started after the root's exit was found.

**Cost.** A process other than the server may exceed the stop timeout by a few seconds.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
