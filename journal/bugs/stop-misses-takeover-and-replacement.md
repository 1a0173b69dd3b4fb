# `stop` missed a standby before its takeover, and a cell's replacement coordinator

**Found by** reading, as the remainder of [an earlier fix](stop-misses-active-coordinator.md), and reproduced by tests.

**How it showed.** In a dead coordinator's directory, `stop` only warned until the standby had taken over, and the workload ran on. Without a root, it silently left out a cell whose standby was about to take over, or that a replacement coordinator ran.

**Cause.** It asked each address once, and knew only the planned addresses of a cell.

**Fix.** In a directory without a process and without an outcome, it repeats the request for up to 30 s, until the run's coordinator or every unfinished cell has accepted. The root stores the addresses of replacements in the cell's `run.json`. A warning names each cell that never answered.

**Cost.** In such a directory, `stop` takes 30 s if a standby is configured and none takes over, or if a cell has finished since the root died. A replacement that the root's standby has started is known only in that standby's directory.

**Test.** `StopCommandTest` of module `cli`, and `RootCoordinatorTest.cellsDirectoryHasTheAddressOfItsReplacementCoordinator`.
