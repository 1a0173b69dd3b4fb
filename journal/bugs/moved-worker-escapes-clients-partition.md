# A worker process that moved escaped a partition of the clients

**Found by** an independent test of the faults.

**How it showed.** A worker's machine was lost during a `clients` partition. The process moved and committed 1,040 transactions, while the fault was reported as active.

**Cause.** Only the agents that had a worker process at the fault's start got its rules.

**Fix.** Every responsive agent with the role `worker` gets them. If a process still reaches an agent without them, one that was absent at the start, the fault is healed at once and its detail says why.

**Test.** `PartialFaultScenarioTest.clientsPartition*`.

**Idle agents.** The restart of an agent without a worker process ends the fault early, which its detail says. The fault still counts as effective. The loss of such an agent does not end it, and the run still passes: `restartOfAnIdleAgentEndsAClientsPartitionThatStillCounts` and `lossOfAnIdleAgentNeitherEndsAClientsPartitionNorFailsTheRun`.
