# A window without any commit counted as committing

**Found by** an independent tester of the health checks, on Redis.

**How it showed.** A database hung from just before half of the plan until its end, and passed with "3 of 4 windows".

**Cause.** A report covers a second, and counted for each window that this second overlaps.

**Fix.** A window does not count if the commit spans show that it has no commit.

**Cost.** None. The error of a second remains where the spans are incomplete: a worker process is dead, or has not committed yet. `PartialFaultScenarioTest.pauseThatAnAgentRestartEndsExcusesNoLaterOutage` has such a process, so its recovery comes 1.7 s after the window's end. At 0.2 s, that run still passes.

**Test.** `CheckOutcomeTest.windowAfterTheLastCommitDoesNotCount`.
