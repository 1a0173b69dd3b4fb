# A damaged old run blocked `stop` of the active one

**Found by** an independent test of the operator's tools, in the fix of the default run's selection.

**How it showed.** With an empty `run.json` in an old run, `stop` and `status` exited 254 while a run was active.

**Cause.** Every manifest was read to order the runs, before the active ones were selected.

**Fix.** Only the active runs are ordered, if there are any.

**Test.** `RunFilesTest.damagedOldRunDoesNotHideTheActiveOne`.
