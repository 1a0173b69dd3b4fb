# A cluster that got none of its faults passed

**Found by** an independent review, by reading. The simulator then reproduced it.

**How it showed.** The only fault of one cluster of three had no effect. That cluster and the run were `valid`.

**Cause.** Faults were counted only over the whole run.

**Fix.** A cluster with planned faults needs one that took effect. The majority and the kinds remain rules of the whole run, because a cluster of a short run has too few faults for them. Runs of earlier releases keep their outcome.

**Test.** `ClusterScenarioTest.faultsOfOtherClustersDoNotCompensateForOneThatGetsNone`.
