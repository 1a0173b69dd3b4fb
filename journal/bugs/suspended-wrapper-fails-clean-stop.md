# Suspending a wrapper failed the stop of a correct server

**Found by** an independent test of [the stop rule](../stop-rule.md), which caused it.

**How it showed.** Redis under `strace` was killed after the stop timeout. Under `set -m; sh -c 'server; exit $?'`, the node exited with 147. Both runs exited with 4.

**Cause.** A tracer waits like a shell, so it was suspended, and its tracee could not receive the signal. A shell with job control took the suspension of the inner shell for its exit.

**Fix.** A tracer is not suspended. Every other idle ancestor of the server is, from the outermost inwards.

**Test.** `CleanStopTest`: `serverUnderATracerStopsCleanly`, and the `set -m` case of `serverDecidesTheResultUnderAnyWrapperWithoutPidfds`.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
