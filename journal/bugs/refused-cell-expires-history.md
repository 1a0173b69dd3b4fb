# A refused run with cells made an agent delete a retained history

**Found by** an independent test of the operator's tools.

**How it showed.** With `retained-run-count: 2`, the cells' coordinators refused the second of three runs. The agents deleted the first.

**Cause.** Starting a cell's coordinator created the run's state directory, but only opening the run marked it as unfinished.

**Fix.** The start of a coordinator marks a run that is new to the agent.

**Test.** `RetentionTest.cellThatNeverOpensItsRunDisplacesNoFinishedRun`.
