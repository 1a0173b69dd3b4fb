# A fault that was applied after its load had ended counted as coverage

**Found by** the whole-run simulator (seed 3721818).

**How it showed.** A hung agent applied a pause 7 s late. The cluster's only worker process had hung in between, and the fault counted as having taken effect while workers ran.

**Cause.** `Coverage` looked for load only at a fault's scheduled time. And the statuses that had waited in the agent marked the process as running when they arrived.

**Fix.** A fault that is over 2 s late also needs a running worker within 2 s of its application. A delayed status marks no process as running.

**Test.** `PlanClockScenarioTest.faultThatAHungAgentAppliesAfterTheLoadHasEndedIsNoCoverage`. It was not reproduced with real processes.
