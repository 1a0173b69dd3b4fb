# A local run that could not be sealed exited with 0

**Found by** an independent test of the seal's fixes.

**How it showed.** A majority of the recorders was paused from the sweep's end for `timeouts.recorder-majority`. The run printed "cannot seal the history", and then `valid`. `check` exited with 2, also after `heal`, which saw nothing to finish.

**Cause.** Without a seal, a local run's checker reads the recorders' directories. It built its run log without asking that history for its seal, which only `check` did.

**Fix.** Both use `RunLog.createForHistory`. The run is `unknown`, and `heal` seals it.

**Test.** `RunFollowerTest.unsealedHistoryInTheDirectoriesOfALocalRunIsUnknown`.
