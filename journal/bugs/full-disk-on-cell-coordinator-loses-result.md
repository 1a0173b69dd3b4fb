# A full disk on a cell's coordinator lost the result

**Found by** an independent test of the cells.

**How it showed.** Exit 2 for a correct database, or exit 1 without a proof. `heal` did not help.

**Cause.** The root started the coordinator again on the same machine. It also trusted any results.json, and `heal` took an invalid outcome without results as final.

**Fix.** The machine with the fewest recent starts is next. [Any machine resumes a cell](cell-loses-both-coordinator-machines.md). Results are fetched to a staging directory, and count only with the expected outcome and every proof that they list. A cell without results awaits `heal`.

**Test.** `RootCoordinatorTest.anotherMachineChecksAgainIfAFullDiskLosesTheCoordinators`, `healCollectsTheProofsOfAnInvalidCell`.
