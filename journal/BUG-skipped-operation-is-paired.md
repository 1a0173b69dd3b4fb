# A skipped operation ended a transaction

**Found by** an independent tester of the checker.

**How it showed.** An operation such as `{:type :fail :f :close :process 0}` is documented as skipped. It gave a false G1a, a gap or exit code 254.

**Cause.** `Pairer` paired by process alone, and dropped a pair without data only afterwards.

**Fix.** An operation without a value whose `:f` is not `:txn` pairs only with one of the same `:f`, and its invocation displaces no open transaction. It needs no `:time` under `--clock-skew`.

**Test.** `JepsenPairingTest.skippedOperationChangesNothingAtAnyLine`.
