# A Python wrapper's code 241 failed the stop of a starting node

**Found by** reading.

**How it showed.** A wrapper that ends with `sys.exit(child.returncode)` was stopped before its server listened, and the stop counted as failed.

**Cause.** 256 minus the signal was clean only if the agent had found a listening server under the root.

**Fix.** It is clean unless the root is the node's only process.

**Test.** `WrapperTrapTest.negatedSignalNumberIsCleanBeforeTheServerListens`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
