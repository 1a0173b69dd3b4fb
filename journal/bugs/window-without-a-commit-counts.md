# A window without any commit counted as committing

**Found by** an independent tester of the health checks, on Redis.

**How it showed.** A database hung from just before half of the plan until its end, and passed with "3 of 4 windows".

**Cause.** A report covers a second, and counted for each window that this second overlaps.

**Fix.** A window does not count if the commit spans show that it has no commit. While a worker process is dead or has not committed yet, the spans are incomplete. A report within 2 s of another process's span may then be due to that span, so it is no evidence.

**Cost.** A window does not count if its only commits are within 2 s of such a span, and their process is killed before it records them.

**What remains.** Commits that a killed process has not recorded are known only from its reports, so they can cover a window that they miss by about 1 s.

**Test.** `CheckOutcomeTest.windowAfterTheLastCommitDoesNotCount` and `windowAfterTheLastCommitDoesNotCountIfAProcessIsDead`, and `PartialFaultScenarioTest.pauseThatAnAgentRestartEndsExcusesNoLaterOutage`, whose recovery comes 0.2 s after a window's end.
