# Stuck nodes were not read after the only other node had timed out

**Found by** the simulator, with fresh seeds (3007804 and 3018436).

**How it showed.** A partition was stuck on two nodes that still answered, and the third refused reads. The sweep failed with "no node that answers", so a lost write gave 2 instead of 1.

**Cause.** Stuck nodes were exempt while any other node was not exempt, even one that had timed out.

**Fix.** A node that has timed out no longer counts, so the sweep starts again on the stuck nodes.

**Cost.** A stuck node that does not answer either takes another `timeouts.recovery`.

**Test.** `StuckPartitionScenarioTest.stuckNodesAreReadIfTheOnlyOtherNodeTimesOut`.
