# `stop` selected the refused run that had recommended it

**Found by** an independent test of the operator's tools.

**How it showed.** The root of a run with cells was killed. The next run was refused with "End that run with 'isoproof stop'". `stop` then said that the refused run was not active, and the workload went on.

**Cause.** Without a locked run directory, `stop` took the latest one.

**Fix.** It skips refused runs, as `heal` and `fetch` do.

**Test.** `CellCommandsTest.stopSkipsALaterRunThatWasRefused`.
