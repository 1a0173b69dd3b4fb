# A standby's refusal ended a running cell

**Found by** an independent test of the cells.

**How it showed.** The standby's agent had no `plugin-jars`. The cell ran and proved an anomaly, which no output mentioned, and its processes outlived the run.

**Cause.** The root took any coordinator's bad input as the cell's final outcome.

**Fix.** A refusal without an epoch concerns only its machine, which the root names and passes over. The exception is the first coordinator of a cell that has not started. [Any machine resumes a cell](cell-loses-both-coordinator-machines.md).

**Test.** `RootCoordinatorTest.standbyWithoutThePluginDoesNotEndItsCell`, `machineWithoutThePluginIsPassedOver`.
