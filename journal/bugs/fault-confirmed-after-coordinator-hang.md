# A fault was no coverage if the coordinator hung before its confirmation

**Found by** the second reader of the simulator's oracles, with fresh seeds (1002021, 1120080).

**How it showed.** An agent applied a fault under load. The coordinator hung before it read the reply, until after the workload. The fault did not count, so a run with only that fault exits with 2 instead of 0.

**Cause.** A fault's lateness is an upper bound that includes the delivery of the reply, and a fault that is late by more than the rest of the workload is no coverage. If a standby took over during the hang, it found only the intent, and logged the fault as without effect.

**Fix.** An agent's reply to the heal also has the time since the injection, so the coordinator gets a second upper bound and logs the lower one. A successor logs the effect if every agent of the fault gives that time, and a worker process has kept the workload's clock. An offset between the two monotonic clocks was not used: after a pause of the agent's virtual machine, it would date a late fault too early. An agent that restarts between the replies no longer has the time.

**Test.** `PlanClockScenarioTest.faultIsCoverageIfTheCoordinatorHangsBeforeItsConfirmation` fails without the fix.
