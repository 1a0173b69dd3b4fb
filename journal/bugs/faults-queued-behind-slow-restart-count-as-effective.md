# Faults that were queued behind a slow restart counted as effective

**Found by** an independent test.

**How it showed.** A crash and a pause of a node waited for its shutdown of 16 s. They were applied to the stopped node after their end and after the workload, and the run passed with 3 of 3 faults.

**Cause.** The agent applied a queued fault however late, and coverage looked only at the scheduled time.

**Fix.** A fault whose heal arrives while it waits for a stop or a start misses that target. Coverage leaves out a fault that was applied after the workload's end.

**Test.** `WrappedNodeTest.faultThatEndsDuringASlowStopHasNoEffect` and `CheckOutcomeTest.faultThatIsAppliedAfterTheWorkloadIsNoCoverage`.
