# A fault that was applied without load counted for the resumed plan

**Found by** the whole-run simulator (seed 3712340).

**How it showed.** All workers were lost, and the coordinator applied a restart and crashed before it logged the effect. Its successor resumed the plan before that fault, under new workers, and the fault counted as having taken effect while workers ran.

**Cause.** The successor repeats an inherited intent, and an agent that has already applied it only reports that. The reply looked like a new effect.

**Fix.** The reply has the time since the injection. If no worker had the workload's time, an effect that precedes the request by over 1 s is not confirmed. The fault is healed as usual.

**Test.** `PlanClockScenarioTest.faultThatAPredecessorAppliedWithoutLoadIsNoCoverageOfTheResumedPlan`. It was not reproduced with real processes.
