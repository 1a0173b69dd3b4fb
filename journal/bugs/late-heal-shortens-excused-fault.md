# A late `heal` made a correct database unknown

**Found by** an independent test of the fix for [a standby's wall clock](standby-clock-changes-coverage.md), which caused it.

**How it showed.** The coordinator died 2 s into a partition of 20 s. The workers finished the plan, and the agents abandoned the run. After `heal`, a correct store exited 2, with "stopped committing".

**Cause.** Without a worker, the clock of `heal` continues from the predecessor's last sample. `FaultTimes` dated the heal by that clock, so the fault excused only 3 s.

**Fix.** Only samples of the workload date a heal. A successor that never runs the workload heals after its end, and so shortens no fault.

**Test.** `CheckOutcomeTest.successorThatOnlyEndsTheRunDoesNotShortenAFault`.
