# A slow shutdown got a second SIGTERM through its wrapper

**Found by** an independent test of the fixes for stops under wrappers, which caused it.

**How it showed.** The shutdown took 65% of the stop timeout. A server that had reset its handler died of the second signal instead of exiting with 101, and the run passed. A correct server that aborts on a second signal gave 4.

**Cause.** A wrapper got the signal after half of the timeout, [in case only it can stop the server](translating-wrapper-gets-tenth-of-timeout.md). A hung server that exits with 0 on a second signal passed for the same reason.

**Fix.** The wrapper [stays suspended](../stop-rule.md) for the whole timeout.

**Test.** `CleanStopTest`: `serverThatResetsItsHandlerGetsNoSecondSignal`, `serverThatAbortsOnASecondSignalStopsCleanly` and `serverDecidesTheResultUnderAnyWrapperWithoutPidfds`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
