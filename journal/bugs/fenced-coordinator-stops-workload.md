# A replaced coordinator stopped its successor's workload

**Found by** an independent test of takeovers, who cut the coordinator's link for longer than `timeouts.recorder-majority`.

**How it showed.** When the link returned, every worker became idle for the rest of the run. A database that broke later exited with 0, and a correct one could exit with 2.

**Cause.** The cut-off coordinator had ended its own workload, and each of its status requests announced that end. One recorder that hears it stops all workers for good.

**Fix.** A coordinator announces the end only once a majority has its record of that end, so no successor can find the workload still running. An epoch in the request would not suffice: a recorder that is cut off with the old coordinator does not know the new epoch.

**Cost.** Workers behind an unreachable agent stop one write of the log later.

**Test.** `FencingScenarioTest.coordinatorWithoutARecorderMajorityDoesNotEndTheWorkload`.
