# An expired `timeouts.check` loses an announced proof (open)

**Found by** an independent tester of faults, in two of two runs. The simulator then reproduced it.

**How it shows.** A run prints "anomaly proven", its final check outlasts `timeouts.check`, and it exits with 2 and no proof. If the check of `heal` times out too, `heal` says "The history is not sealed", although it is. `isoproof check` gives `invalid`.

**Cause.** Only the final check writes proofs. Without its result, `VerdictPhase` returns an outcome that names no complete recorder, which `RunOutcome.lacksSealedHistory` takes for a missing seal.

**Fix.** None yet. A live checker would have to write each proof when it announces it, and the outcome would have to tell a missing result from a missing seal.

**Test.** `UnreportedProofScenarioTest.announcedAnomalyIsInvalidAfterTheCheckTimeout` and `sealedHistoryIsNotReportedAsUnsealedAfterTheCheckTimeout`, both expected to fail.
