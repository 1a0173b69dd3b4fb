# A run passed after its sweep had confirmed a loss

**Found by** an independent test of the sweep.

**How it showed.** A timed-out transaction committed but lost one append. The run printed "confirmed a loss" and exited with 0, because the worker's machine could not reach the recorder whose clock ordered the history.

**Cause.** The sweep ended at a confirmed loss and assumed that the checker would prove it. The proof needs evidence that the commit preceded the confirming read, which was missing, and the checker then dropped the append.

**Fix.** `ClusterSwept.lostKey` records the loss, and survives a takeover. A cluster with such a key and no proof is `unknown`, and so is an export of the run.

The checker no longer drops it either. A committed append that the sweep lacks is a `lost-write` if a witness of its commit precedes a conclusive read of its key, and harmless if the sweep's reads of that key precede every witness. Otherwise the verdict is `unknown`, and names the append.

**Test.** `SweepEvidenceScenarioTest.confirmedLossWithoutAProofIsUnknown`, `SweepTest.missingAppendThatMayPrecedeASweepReadIsUnknown` and `anyWitnessBeforeAnyConclusiveReadProvesALoss`. The checker's oracle expected `valid` for such histories, and now expects `unknown` (`Oracle.hasUnsweptAppend`).
