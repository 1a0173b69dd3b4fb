# No fault is skipped while a node recovers from a reboot

**Found by** an independent check of the oracle's exemption `EvidenceOracle.isRebooting`.

**How it showed.** A node needed 19 s to recover after its machine rebooted. The random pauses of that node in that time had no effect and stayed in the plan, so a correct store exited with 2. The same recovery after a planned crash skipped them, and the run passed.

**Cause.** `FaultScheduler.pollUnreadyNodes` checks only the nodes whose state is `up`, and a rebooted one is `stopped`.

**Fix.** A `stopped` node that runs again causes skips until it is ready, for at most `timeouts.recovery`. The oracle's exemption is removed. Cost: the cluster's other nodes get no random fault in that time either.

**Test.** `RebootedNodeSkipScenarioTest`, and `RunSimulationTest.faultIsSkippedWhileANodeRecoversFromAReboot`.
