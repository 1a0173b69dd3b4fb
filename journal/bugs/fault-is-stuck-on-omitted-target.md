# A fault was stuck on a target that it had omitted

**Found by** the whole-run simulator (seed 3527077).

**How it showed.** A node exited while its agent hung. A later restart of that node and another omitted it, but was reported as stuck on it. The cluster's later faults were skipped, and the node was exempt from the health checks.

**Cause.** `HealProgress` awaited the readiness of every target, also of those whose agents had no part of the fault.

**Fix.** It awaits only the targets on the fault's agents.

**Test.** `PartialFaultScenarioTest.faultIsNotStuckOnATargetThatItOmits`. It was not reproduced with real processes.
