# `stop` missed a cell behind a cut link

**Found by** an independent test of the cells.

**How it showed.** The root could not reach the coordinator's machine, and that cell's workload and faults went on.

**Cause.** The root sent the stop only directly.

**Fix.** It also sends `RelayStop` to three of the cell's agents in each poll, in turn, and they pass it to the coordinators that they are connected to.

**Test.** `RootCoordinatorTest.stopReachesACoordinatorThroughTheAgentsOfItsCell`.
