# A wrapper with `server | tee` was signalled before it could exit

**Found by** an independent test of the fixes for stops under wrappers, which caused it.

**How it showed.** With `trap 'exit 130' TERM`, a clean stop gave 4. With an EXIT trap, a failing step after the server was cut short, and the run passed.

**Cause.** Any other child made `CleanStop` treat the wrapper as one that polls its server, and signal it at once.

**Fix.** A child that reads another's output through a pipe does not count.

**Test.** `CleanStopTest.wrapperOfAPipelineExitsOnItsOwn`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
