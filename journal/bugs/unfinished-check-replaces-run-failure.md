# An unfinished check replaced an invalid run's `junit.xml`

**Found by** an independent test of the operator's tools.

**How it showed.** `check RUN -d RUN` before `fetch` exited with 254, and replaced the failure that explained the run's anomalies with the error "The check did not finish".

**Cause.** `OutputDirectories.markUnfinished` wrote that error whatever the file held.

**Fix.** In a run's directory, it replaces only a passing file. Elsewhere an earlier failure may describe another history, so it is still replaced.

**Test.** `OutputDirectoriesTest.unfinishedCheckKeepsTheFailureOfARun`.
