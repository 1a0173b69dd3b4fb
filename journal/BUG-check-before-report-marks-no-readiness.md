# A node that passed a readiness check can exit without failing `node-exits` (open)

**Found by** the run simulator, seed 4852820. It was not shown on real processes.

**How it showed.** A restarted node passed one readiness check, and a fault paused its peers just afterwards. The node exited when its quorum returned, before any commit, and the run exited with 0.

**Cause.** That check began before the agent had reported the new process, so it did not mark the node ready. No later check succeeded without a quorum. It is a case of the [exit before the readiness mark](BUG-exit-before-readiness-mark-passes.md).

**Test.** `UnmarkedNodeExitScenarioTest`, expected to fail.
