# A wrapper hid the exit code of a failed stop

**Found by** an independent test of faults.

**How it showed.** A server exited with 101 in its shutdown, its wrapper needed 0.1 s to pass that on, and the run exited with 0. A wrapper that outlived its server, or exited with 0, hid the code too.

**Cause.** `CleanStop` sent the stop signal to the wrapper as soon as the server had exited, and judged only the wrapper's code, 143.

**Fix.** The stop suspends a wrapper that only waits for a child, and reads the server's code from the zombie process. A wrapper that does other work is not suspended, because it may relay the server's output. Unless the server's code is known to be clean, the wrapper gets 5 s to exit on its own. If the agent has to end a wrapper and never learned the server's code, the stop is unobserved, and `node-exits` is not checked.

**Test.** `NodeJournalTest`: `wrapperHasTimeToPassOnItsServersExitCode`, `wrapperThatOutlivesItsServerDoesNotHideAFailedStop` and `wrapperThatExitsWithZeroDoesNotHideAFailedStop`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
