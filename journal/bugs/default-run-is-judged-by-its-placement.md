# `heal` selected a refused run, and `stop` skipped a starting one

**Found by** an independent test of the operator's tools.

**How it showed.** A run was killed during a pause, and the next was refused because the paused node had its port. `heal` then acted on the refused run, and printed "No fault remains." And in the second after a run had created its directory, `stop` said that an older run was not active.

**Cause.** A run counted as refused exactly if it had no placement. But a refusal can follow the placement, and a new run has none yet.

**Fix.** A run that was refused before its workload is skipped too, unless it may have left nodes running. `stop` selects a run that has neither taken its lock nor failed. `heal` names the run that it has selected.

**Test.** `RunFilesTest.runThatWasRefusedAfterItsPlacementIsSkippedUnlessItHasLeftProcesses` and `stopSelectsAnUnplacedRunOnlyWhileItIsStarting`. The refused run of `CellCommandsTest.stopSkipsALaterRunThatWasRefused` now has the lock file that a real one has.
