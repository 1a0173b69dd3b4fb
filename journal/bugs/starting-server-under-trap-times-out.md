# The stop of a starting server under a trap timed out

**Found by** reading.

**How it showed.** `trap : TERM; server` was stopped before the server listened, and was killed for exceeding the timeout.

**Cause.** Without a known server, only the root got the signal until it exited, and a shell defers its trap during a foreground command.

**Fix.** As in any stop, the other processes get SIGTERM if the root still runs after 90% of the remaining time.

**Test.** `CleanStopTest.serverThatDoesNotListenYetStopsCleanlyUnderADeferredTrap`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
