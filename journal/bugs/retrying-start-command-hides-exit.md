# A start command that retries hides its server's exit

**Found by** an independent test of [the fix for restart loops](exit-before-readiness-has-no-event.md), on Redis.

**How it showed.** After a `crash`, a service's server committed about 140 transactions and got SIGSEGV. Its start command launched another server and succeeded. The run exited with 0.

**Cause.** The agent polls the port only after the start command has returned.

**Fix.** None has been tried. The agent would have to poll the start command's process tree, and journal an event while the start holds the node's lock.

**Test.** `NodeJournalTest.serverThatAStartCommandReplacesIsAFailedStart` is expected to fail.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
