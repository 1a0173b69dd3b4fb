# An expired `timeouts.check` lost an announced proof

**Found by** an independent test of faults, in two of two runs. The simulator then reproduced it.

**How it showed.** A run printed "anomaly proven", its final check outlasted `timeouts.check`, and it exited with 2 and no proof. If the check of `heal` timed out too, `heal` said "The history is not sealed", although it was. `isoproof check` gave `invalid`.

**Cause.** Only the final check wrote proofs. Without its result, `VerdictPhase` returned an outcome that named no complete recorder, which `RunOutcome.lacksSealedHistory` took for a missing seal.

**Fix.** A live checker writes `proofs/TYPE-announced.json` before it announces a type. If no checker finishes, and a recorder has the whole sealed history, the coordinator fetches those files and the run is `invalid`. The next report with proofs deletes them. An outcome without a result names its complete recorders, and `RunOutcome.needsHeal` tells that `heal` must repeat its check.

**Cost.** Such a run has no `results.json` or `report.html` until `isoproof check` writes them.

**Test.** `UnreportedProofScenarioTest.announcedAnomalyIsInvalidAfterTheCheckTimeout`, `sealedHistoryIsNotReportedAsUnsealedAfterTheCheckTimeout` and `healRepeatsACheckThatTimedOut`, `RootCoordinatorTest.cellWithoutResultsDeliversItsAnnouncedProof`, and `CheckTimeoutTest`.
