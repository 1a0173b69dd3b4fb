# A machine that returned after the sweep was neither read nor counted as lost

**Found by** an independent audit of the promises.

**How it showed.** The machine of a diverged replica was unreachable during the sweep and returned during the final stop. The run exited with 0 under `fleet.max-lost: 0`.

**Cause.** The sweep exempted the node as lost, and `NodeLoss` counted only the machines that were lost at the end of the log.

**Fix.** `ClusterSwept.lostNodes` names the nodes that the sweep did not read because they were lost, and their machines count toward `fleet.max-lost`. Reading the node again is impossible, because the other nodes are being stopped. Stored runs have no such list, and keep their verdicts.

**Test.** `SweepEvidenceScenarioTest.machineThatReturnsAfterTheSweepCountsAsLost`.
