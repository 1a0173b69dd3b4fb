# A stuck partition of the only worker process prevented the sweep

**Found by** the diagnosis of two schedules of the whole-run simulator (seeds 3561181 and 3588293).

**How it showed.** An agent could not remove the rules that cut a worker process from the recorders. The process stayed on that machine although another was free, so the run ended unsealed with 2 instead of 3.

**Cause.** A process that cannot record was not moved while it was the target of any open fault, even a stuck one.

**Fix.** Only a fault that is not stuck prevents the move. A local run, as in both seeds, has no other machine and still needs `heal`. The oracle now permits that.

**Test.** `StuckPartitionScenarioTest.onlyWorkerProcessLeavesTheMachineOnWhichItsPartitionIsStuck`. It was not reproduced with real processes.
