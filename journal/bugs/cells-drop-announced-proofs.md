# A run with cells dropped its announced proofs

**Found by** an independent test of recent fixes, in two of two runs.

**How it showed.** `timeouts.check` expired after an anomaly was announced. The run exited with 1 and had no proof file, and its summary named paths on the agents.

**Cause.** `CellFollower` collected a cell only if its coordinator had a `results.json`, so it resumed the cell instead. The successor replaced the status with `unknown`, and the root restored the `invalid` outcome without its files.

**Fix.** The root fetches the files of an `invalid` cell before it starts a successor. An announced proof finishes the cell; `isoproof heal` repeats the check. Results with another outcome no longer replace the proofs of an `invalid` cell, and the restored outcome names the root's directory.

**Test.** `RootCoordinatorTest.cellWithAnAnnouncedProofIsCollectedWithoutASecondCheck`, `announcedProofSurvivesAHealWithUnknownResults` and `healReplacesAnAnnouncedProofWithAReport`.
