# The root stopped the nodes of `--leave-db-running` in a reopened cell

**Found by** an independent test of the [fix for reopened cells](replacement-reopens-finished-cell.md).

**How it showed.** The root was cut from a cell's coordinators while the cell finished, and a replacement opened it again. The root printed that the cell's nodes keep running, stopped them, and exited 0.

**Cause.** The root ended the reopened run with `EndCellRun`, the request of `heal`, which always stops the nodes.

**Fix.** It sends `CleanUpRun` with the value of `database.leave-running`.

**Test.** `RootCoordinatorTest.rootEndsAFinishedCellThatAReplacementHasReopened`.
