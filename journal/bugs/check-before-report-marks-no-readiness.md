# A node that passed a readiness check can exit without failing `node-exits`

**Found by** the run simulator, seed 4852820. It was not shown on real processes.

**How it showed.** A restarted node passed one readiness check, and a fault paused its peers just afterwards. The node exited when its quorum returned, before any commit, and the run exited with 0.

**Cause.** That check began before the agent had reported the new process, so it did not mark the node ready. No later check succeeded without a quorum. It is a case of the [exit before the readiness mark](exit-before-readiness-mark-passes.md).

**What was tried.** If checks from up to 1 s before the report count, the seed and the test pass, which confirms the cause. That change was not kept: such a check may have reached the previous incarnation, and a correct server that then exits in its recovery would fail `node-exits`. A safe bound needs the launch time of the process on the coordinator's clock, which was not built.

**Test.** `UnmarkedNodeExitScenarioTest.exitRightAfterAQuorumReturnsFailsNodeExits`, expected to fail.

**Superseded.** [Every unrequested exit now fails](exit-before-readiness-mark-passes.md), and `NodeExitScenarioTest` replaces that test.
