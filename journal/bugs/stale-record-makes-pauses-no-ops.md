# A stale process record made later pauses do nothing

**Found by** an independent test of faults.

**How it showed.** A pause was healed on a full disk, and the agent restarted. The next pause sent no signal, was reported as effective, and ended stuck.

**Cause.** The failed write of the record was never repeated. The restarted agent took the node as held by a fault that had ended.

**Fix.** The agent reserves 16 KiB for each record's next write, and repeats a write that still fails. At its start it releases processes from faults that its undo log has as ended.

**Test.** `AgentServiceTest.pauseHasAnEffectAfterAHealWhoseRecordWasNotWritten` and `AgentRecoveryTest.nodeThatIsRestartedOnAFullDiskIsAdopted`.

**A server in no record.** If a copy-on-write file system was full from a node's restart until its agent died, the new server outlived the run. A restarted agent now finds such a node by the command line of its exit watcher, kills it, and journals the stop: `AgentRecoveryTest.restartedAgentKillsAServerThatIsInNoRecord` and `AgentServiceTest.nodeThatIsRestartedWithoutARecordDoesNotOutliveTheRun`.

**A service in no record.** A service has no exit watcher. Its marker is now derived from the last stored record, so a restarted agent finds and kills its processes without any write having succeeded. The cost is one scan of all processes for each service when an agent restarts. Test: `AgentRecoveryTest.serviceThatIsInNoRecordDoesNotOutliveTheRun`.

**A managed service in no record.** A service manager's processes inherit no marker, and running the stop command whenever the node's port was in use [stopped other runs' services](heal-stops-nodes-of-another-run.md). The agent now sets the marker's `RLIMIT_LOCKS` on the service once it knows its process ID, which needs no disk. That needs an agent that runs as root or with the service's user and group, and survives the start command. Test: `AgentRecoveryTest.cleanupStopsAManagedServiceThatIsInNoRecord`.

**Remaining limit.** Otherwise neither a file nor a marker links the service to the run, and it outlives the run. `pid-command` and the stop command may address another run's service, and refusing a start that cannot be recorded would keep a full disk's faults from being healed. `DaemonMembershipTest.managedServiceOfAnUnrecordedStartCommandIsKilled` is expected to fail.

**Replaced.** [The monitor and the declared main process](../process-supervision.md) replaced this code and its tests. `NodeContractTest` and `WrapperScriptTest` have the cases that remain.
