# An agent's crash during a stop gave 2 under a restart loop

**Found by** reading.

**How it showed.** The agent died while a correct server under `while :; do server; done` shut down, and `node-exits` was not checked. If it died after the wrapper had reaped a failed server, that code was lost.

**Cause.** The restarted agent only resumed the wrapper, and waited for an exit that needed the signal. It had none of the stop's state.

**Fix.** Each step of the stop writes a `StopProgress` beside the exit watcher's file, and a restarted agent continues from it. On a full disk, it starts from the servers in the node's record. A file that is deleted just before the first signal shows if the agent died earlier, which also gave 2; the stop then begins again.

**Test.** `CleanStopTest.restartedAgentContinuesACleanStop`, `restartedAgentStopsAServerThatHasHadNoSignal` and `restartedAgentKeepsTheCodeOfAServerThatWasReaped`; `NodeJournalTest.restartedAgentCompletesACleanStopUnderARestartLoop`.

**Limit.** The code of a server that a running wrapper or init reaps while no agent runs is lost with the agent's pidfd. Then the stop is [not checked](lost-server-code-passes-stop.md).

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
