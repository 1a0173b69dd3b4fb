# A slow shutdown got a second SIGTERM through its wrapper

**Found by** an independent tester of the fixes for stops under wrappers, which caused it.

**How it showed.** The shutdown took 65% of the stop timeout. A server that had reset its handler died of the second signal instead of exiting with 101, and the run passed. A correct server that aborts on a second signal gave 4.

**Cause.** A wrapper gets the signal after half of the timeout, [in case only it can stop the server](BUG-translating-wrapper-gets-tenth-of-timeout.md).

**Partial fix.** The wrapper gets no signal while that would kill the server. A server that keeps a handler cannot be told from one that waits for its wrapper, so the second case remains. A wrapper that ends in `exec` avoids it.

**Test.** `CleanStopTest.serverThatResetsItsHandlerGetsNoSecondSignal`. `serverThatAbortsOnASecondSignalStopsCleanly` is expected to fail.
