# A clean stop killed a server that its wrapper had restarted

**Found by** an independent test of [the stop rule](../stop-rule.md), which caused it.

**How it showed.** Under `trap 'exit 0' TERM; while :; do server; sleep 1; done`, a Redis that starts in 5 s and saves on shutdown lost writes in a `restart`. The run exited with 1, and `node-exits` passed.

**Cause.** The loop started a second server while the wrapper had time to exit on its own. The one search for such a server came before it listened. It then served clients until the timeout, and got SIGKILL.

**Fix.** `CleanStop` searches until the wrapper has exited. Each new server gets the stop signal and a timeout of its own. So does a server that was still starting under a deferred trap, which had only the last tenth of the timeout.

**Test.** `CleanStopTest.restartedServerThatListensLateGetsTheStopSignal` and `serverThatListensOnlyDuringTheStopGetsTheWholeTimeout`.

**Cost.** Such a stop can take longer than the timeout. The second server's code counts only if the wrapper passes it on.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
