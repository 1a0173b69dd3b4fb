# A replaced worker's statuses were applied to its replacement

**Found by** an independent test of the workers, from the code, and reproduced in the simulator.

**How it showed.** A worker process died during a takeover, and its last statuses arrived after its restart on the same agent. The new process was told that it was 84 s behind its `rate`, 42 s into the run. A stale status could also have it restarted again.

**Cause.** `WorkerSupervisor.processReport` compared only the agent, so the new process's counts were subtracted from the old one's.

**Fix.** A status counts only for its own stream. A current status of an earlier stream shows that the old process still runs, so it is stopped. A delayed one is ignored.

**Test.** `OrphanedWorkerScenarioTest.delayedStatusesOfAnExitedProcessDoNotCountForItsReplacement`.
