# An idle simulated worker never recorded its last counts

**Found by** the run simulator, seed 4922842. The bug was in the simulator, not in the product.

**How it showed.** A run of 198 s that `heal` finished reported 189.6 s.

**Cause.** The workers stopped at the planned end without a coordinator. `SimulatedWorker` recorded its counts only while it had a task, and got no further one. A real process flushes on a timer, also when it is idle (`OperationLog.flushOperations`).

**Fix.** The simulated one does too.

**Test.** `RunSimulationTest.durationOfAHealedLongRunIncludesItsLastSeconds` failed without the fix.
