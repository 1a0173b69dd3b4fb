# `heal` of an earlier fleet run stopped a later run's nodes

**Found by** an independent test of fleets.

**How it showed.** Two runs in turn used `--leave-db-running`. `heal` of the first exited 0, and stopped all nodes of the second.

**Cause.** To end the run, `AgentRelease` opened it again on every agent. An agent that opens a run stops what all others have left, to free their ports.

**Fix.** `heal` sends the new request `CleanUpRun`, which ends an active run or cleans up a stored one, and affects no other. It carries the secrets, and is refused while another coordinator is connected. The cost: agents of earlier versions do not know the request. A `heal` that finishes an unsealed run still stops other runs' nodes, because it needs their ports.

**Tests.** `FencingTest.cleanUpKeepsTheNodesOfALaterRun` and `RootCoordinatorTest.cleanUpStopsRunningNodesWithoutOpeningTheRun`.
