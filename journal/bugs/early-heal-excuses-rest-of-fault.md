# An early `heal` excuses the rest of a fault

**Found by** an independent test of the fix for [a late `heal`](late-heal-shortens-excused-fault.md), which caused it.

**How it showed.** A store committed only in the first 31 s of a plan of 110 s, whose partition was planned from 56 s to the end. `heal` ended the run and the partition at 81 s, and the run was `valid`. SIGHUP instead of `heal` gave `unknown`.

**Cause.** No sample of the workload dates that heal, so `ClusterWorkload` excuses the planned duration.

**Fix.** Date such a heal by the workload's end.

**Test.** `InheritedFaultDurationTest.faultThatHealEndsExcusesNoTimeAfterTheWorkload`.
