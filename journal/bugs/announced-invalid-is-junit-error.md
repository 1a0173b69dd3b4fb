# An invalid run without a report was an error in `junit.xml`

**Found by** an independent test of recent fixes.

**How it showed.** After `timeouts.check` expired with an announced anomaly, the run exited with 1, and `junit.xml` had an error instead of a failure.

**Cause.** `RunLauncher` wrote an error for every nonzero exit code without a report.

**Fix.** Exit code 1 is written as a failure.

**Test.** `CheckTimeoutTest`.
