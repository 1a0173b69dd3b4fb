# Commands chose the default run by its name

**Found by** an independent test of the operator's commands.

**How it showed.** With `runs/baseline` present, `status` exited 0 after an invalid run in `runs/TIMESTAMP`, and `heal` healed the wrong run.

**Cause.** `RunFiles.selectRun` sorted by directory name.

**Fix.** It sorts by run ID, which starts with the start time. If a manifest is unreadable the command asks for a directory, because that run may be the latest. The help of `heal` and `verify` now agrees with the manual.

**Test.** `RunFilesTest.latestRunIsSelectedByStartTimeAndNotByName`.
