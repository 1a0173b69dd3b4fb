# A run passed after its sweep had confirmed a loss

**Found by** an independent tester of the sweep.

**How it showed.** A timed-out transaction committed but lost one append. The run printed "confirmed a loss" and exited with 0, because the worker's machine could not reach the recorder whose clock ordered the history.

**Cause.** The sweep ended at a confirmed loss and assumed that the checker would prove it. The proof needs evidence that the commit preceded the confirming read, which was missing.

**Fix.** `ClusterSwept.lostKey` records the loss, and survives a takeover. A cluster with such a key and no proof is `unknown`, and so is an export of the run.

**Test.** `SweepEvidenceScenarioTest.confirmedLossWithoutAProofIsUnknown`.
