# A replacement coordinator reopened a finished cell, and the root left it open

**Found by** an independent test of the fixes to cells.

**How it showed.** The root's links to a cell's two coordinator machines were cut while the cell finished, and returned after the root had started a replacement. The run exited 0, but the cell's recorder still ran, and `fetch` exited 254.

**Cause.** The replacement opened the run again, to check its history. The root then got the first coordinator's result, and made the agents leave the cell. That killed the replacement before it had ended the run.

**Fix.** After the agents have left a finished cell, the root asks each for its active run, and ends the cell's run where it is open. Asking the agents also covers a replacement that an earlier root has started. Waiting for the replacement would not do, because it can die too. The cost: an agent that is connected but silent delays the root's exit by 4 s instead of 2 s.

**Test.** `RootCoordinatorTest.rootEndsAFinishedCellThatAReplacementHasReopened`.
