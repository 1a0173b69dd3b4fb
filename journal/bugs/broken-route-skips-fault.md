# A broken route of the coordinator skipped a fault

**Found by** the simulator, after its oracle's excuse for skips was narrowed (seeds 36, 753).

**How it showed.** The coordinator lost its route to one node. The next random fault was skipped because that node "is no longer ready", although it served the workers.

**Cause.** Only the coordinator's own readiness check decided that skip.

**Fix.** On a fleet, a negative answer counts only from a check that follows a report of the node's agent after the fault's scheduled start. The fault waits for that for up to a second more than the reports' interval.

**Test.** `SkippedFaultScenarioTest.brokenRouteOfTheCoordinatorSkipsNoFault` fails without the fix.
