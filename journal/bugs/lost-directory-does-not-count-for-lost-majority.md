# The sweep waited for a cluster that had lost one machine and one directory

**Found by** the second reader of the simulator's oracles, with a fresh seed (1033043).

**How it showed.** One of three nodes returned with an empty disk, and another's machine was lost. The sweep waited for `timeouts.recovery` before it gave `unknown`, although no phase should wait for such a cluster.

**Cause.** The test for a lost majority counted only lost machines.

**Fix.** The sweep and the recovery of a fault also count the nodes that have lost their directories.

**Test.** `SweepDelayScenarioTest.probeDoesNotAwaitAClusterThatHasLostOneMachineAndTheDiskOfAnother` fails without the fix.
