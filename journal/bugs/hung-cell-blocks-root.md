# A cell with a suspended or lost first coordinator

**Found by** reading, and the first part reproduced by an independent test.

**How it showed.** With the coordinator and supervisor of a one-agent cell suspended, the root waited for ever. A cell whose first coordinator was lost before it had placed the cell never started.

**Cause.** The agent reported any existing process as running. And no successor could plan again, because two placements can have different recorders, which do not fence each other.

**Fix.** The supervisor writes a heartbeat, and its agent kills both processes when that is overdue. The age of status.json would not do, as a healthy coordinator cannot write it on a full disk.

The root now gives every coordinator of a cell the same placement, so a successor needs nothing from the first. The cost: an agent that confirms its cell and then does not reach the coordinator is a lost machine, where the cell used to be planned without it. Letting only the first coordinator deviate was rejected, because it would do so exactly when it is cut off and is being replaced.

**Test.** `CellRunTest.suspendedCoordinatorOfACellWithOneAgentIsReplaced`, `RootCoordinatorTest.cellWhoseFirstCoordinatorIsLostAtItsStartRunsWithThePlannedPlacement`.
