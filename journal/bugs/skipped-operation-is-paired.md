# A skipped operation ended a transaction

**Found by** an independent test of the checker.

**How it showed.** An operation such as `{:type :fail :f :close :process 0}` is documented as skipped. It gave a false G1a, a gap or exit code 254.

**Cause.** `Pairer` paired by process alone, and dropped a pair without data only afterwards.

**Fix.** An operation without a value whose `:f` is not `:txn` pairs only with one of the same `:f`, and its invocation displaces no open transaction. It needs no `:time` under `--clock-skew`.

**No G1a is hidden.** A `:fail` ends its transaction if it has the invocation's `:f`, `:txn`, no `:f`, or micro-operations. Any other is the operation above, which says nothing about the transaction. That stays indeterminate if its process ends there, and is a gap if the process invokes again.

**Test.** `JepsenPairingTest.skippedOperationChangesNothingAtAnyLine`.
