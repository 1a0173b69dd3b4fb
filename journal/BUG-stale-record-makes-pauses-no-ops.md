# A stale process record made later pauses do nothing

**Found by** an independent tester of faults.

**How it showed.** A pause was healed on a full disk, and the agent restarted. The next pause sent no signal, was reported as effective, and ended stuck.

**Cause.** The failed write of the record was never repeated. The restarted agent took the node as held by a fault that had ended.

**Fix.** The agent reserves 16 KiB for each record's next write, and repeats a write that still fails. At its start it releases processes from faults that its undo log has as ended. One gap remains: if a copy-on-write file system is full from a node's restart until its agent dies, the new server is in no record. The node is then reported as stopped.

**Test.** `AgentServiceTest.pauseHasAnEffectAfterAHealWhoseRecordWasNotWritten` and `AgentRecoveryTest.nodeThatIsRestartedOnAFullDiskIsAdopted`.

**Open.** `AgentServiceTest.nodeThatIsRestartedWithoutARecordDoesNotOutliveTheRun` shows that gap on an in-memory host, and is expected to fail. It was not reproduced on a real file system.
