# A coordinator that was cut off during the start declared the other machines lost

**Found by** the whole-run simulator (seed 3705015).

**How it showed.** The coordinator's machine was cut off before the workload. It logged on its own recorder that a cluster's machines were lost, and that the cluster had not started. The successor adopted that record, so a correct database exited with 2.

**Cause.** One prober may decide a loss only while the coordinator reaches a recorder majority. That was inferred from the log, which cannot stall while no record is pending.

**Fix.** `MachineMonitor` also needs the recorders' statuses to show an active majority.

**Test.** `CutOffCoordinatorScenarioTest.coordinatorThatIsCutOffDuringTheStartDeclaresNoMachineLost`. It was not reproduced with real processes.
