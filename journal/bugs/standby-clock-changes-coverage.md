# A standby's wall clock decided whether a fault excused an outage

**Found by** an independent test of the sweep and the outcome.

**How it showed.** A standby whose wall clock was 60 s behind took over during a partition, and healed it. A correct store exited 2, with "stopped committing".

**Cause.** A fault's duration was the successor's wall-clock time of the heal, minus the predecessor's wall-clock time of the start.

**Fix.** `FaultTimes` converts a heal to the time since the workload's start, with an adjacent sample of the coordinator that logged it. The log's format is unchanged. Without such a sample, the fault has its scheduled duration. A step of the wall clock in the second between that sample and the heal still shifts the heal.

**Test.** `CheckOutcomeTest.wallClockOfASuccessorDoesNotChangeWhatAFaultExcuses`.
