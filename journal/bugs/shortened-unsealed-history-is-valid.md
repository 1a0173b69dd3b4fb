# A shortened unsealed history was valid

**Found by** an independent audit of the guarantees.

**How it showed.** With `durability: false`, all harness processes were killed and every recorder's log was cut before the anomalies. `check` exited 0.

**Cause.** Intact directories of a majority counted as a whole history. Only an unfinished sweep kept such a run from passing, and this run had no sweep.

**Fix.** A history without a seal is a finding of the outcome, which gives `unknown`, also for its export. It is not made a gap, because a gap would discard the proofs of an unsealed run. `run` and `status` already gave `unknown` for these runs.

**Test.** `StoredRunTest.unsealedRunAndItsExportCanFailButNotPass`.
