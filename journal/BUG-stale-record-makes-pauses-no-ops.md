# A stale process record made later pauses do nothing

**Found by** an independent tester of faults.

**How it showed.** A pause was healed on a full disk, and the agent restarted. The next pause sent no signal, was reported as effective, and ended stuck.

**Cause.** The failed write of the record was never repeated. The restarted agent took the node as held by a fault that had ended.

**Fix.** The agent reserves 16 KiB for each record's next write, and repeats a write that still fails. At its start it releases processes from faults that its undo log has as ended.

**Test.** `AgentServiceTest.pauseHasAnEffectAfterAHealWhoseRecordWasNotWritten` and `AgentRecoveryTest.nodeThatIsRestartedOnAFullDiskIsAdopted`.

**A server in no record.** If a copy-on-write file system was full from a node's restart until its agent died, the new server outlived the run. A restarted agent now finds such a node by the command line of its exit watcher, kills it, and journals the stop: `AgentRecoveryTest.restartedAgentKillsAServerThatIsInNoRecord` and `AgentServiceTest.nodeThatIsRestartedWithoutARecordDoesNotOutliveTheRun`.

**Open.** A service has no exit watcher, so it is not found. `AgentRecoveryTest.serviceThatIsInNoRecordDoesNotOutliveTheRun` is expected to fail.
