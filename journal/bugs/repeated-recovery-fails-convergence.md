# A correct node that needs two starts after a reboot can fail `convergence`

**Found by** the run simulator, seed 4835694. It was not shown on real processes.

**How it showed.** After a reboot, a node exited at the end of a recovery of 40 s, which `node-exits` then permitted, and began another. With a `timeouts.recovery` of 60 s, the run exited with 4.

**Cause.** The node's time to answer begins at its first start after the reboot, and a failed start does not begin it again.

**Why it is a limit.** If each failed start began the timeout again, a node that never recovers would never time out. A limit on the starts would be a new rule for the sweep, the final stop and step 6 of a fault, and was not tried. The result is the documented one: the node did not answer for `timeouts.recovery`. A larger value avoids it.

Such an exit now [fails unless it is declared](exit-before-readiness-mark-passes.md), and the manual says that the timeout covers all starts.

**Test.** `NodeExitScenarioTest.recoveryTimeoutCoversAllStarts`. The oracle permits this result if the node was not ready for about that long around such an exit.
