# A wrapper's trap failed a clean stop

**Found by** an independent test of the fix for [lost exit codes](wrapper-exit-code-lost-in-stop.md), which caused it.

**How it showed.** A server exited with 0 under `set -e; trap 'kill $pid' TERM; "$@" & pid=$!; wait $pid`, and the run exited with 4. A Python wrapper that relayed the output of a server that died of SIGTERM gave exit 4 too, with code 241.

**Cause.** `CleanStop` sent the stop signal to the suspended wrapper before it resumed it. The trap ran with the server gone, and its exit code counted against the database. Python passes on death by signal 15 as -15, which is 241.

**Fix.** A wrapper with a handler is resumed and gets up to 5 s to exit on its own. If it still needs the signal after a clean server exit, its codes [1 and 127](wrapper-failure-after-clean-server-exit-passes.md) are not judged, and a server that it has restarted gets the signal too. A wrapper's code of 256 minus the signal's number is clean.

**Test.** `WrapperTrapTest`: `forwardingWrapperExitsWithoutTheSignal`, `exitCodeOfATrapAfterACleanServerExitIsNoFailure` and `negatedSignalNumberFromAWrapperIsClean`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
