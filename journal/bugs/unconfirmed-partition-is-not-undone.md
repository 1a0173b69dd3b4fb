# A partition without effect kept its links cut

**Found by** an independent test of faults.

**How it showed.** One agent had a full disk. The partition was reported as without effect, but the other agents kept their rules until its planned end.

**Cause.** `OpenFault` changed only the record.

**Fix.** Any reply other than a confirmation starts the heal on all agents, unless that machine is lost.

**Test.** `PartialFaultScenarioTest.partitionThatOneAgentCannotApplyIsUndoneOnTheOthers`.
