# `fetch` failed on the root's standby

**Found by** an independent test of the cells.

**How it showed.** After a run with cells, `fetch` in the standby's directory exited with 254.

**Cause.** Only an active root writes the cells' directories, which name their recorders.

**Fix.** `CellPlacementQuery` creates the directory of each cell that was not collected, from the root's placement and the replacements that the cell's agents know.

**Test.** `RootCoordinatorTest.standbyOfTheRootFindsEachCellsRecordersAfterTheRun`.
