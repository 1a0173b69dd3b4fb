# The statuses of a stopping worker process stopped its replacement

**Found from** a test's report that a process which moves back to its former agent starts twice.

**How it showed.** A hung database moved the only worker process, and the new machine was lost. With a transaction timeout of 15 s, the coordinator then assigned the process to the first agent four times in 10 s. `max-outage` does not count the time of a start.

**Cause.** The former process prints statuses until its transactions end. Each caused a `StopProcess`, which names no stream. Those that the agent handled after the next start stopped the replacement.

**Fix.** No such request is sent while the agent reports the process as stopped.

Two assignments remain, and are harmless: the first finds the former process running and launches nothing, so the load has one gap, as in any restart.

**Cost.** None.

**Test.** `WorkerStartScenarioTest.statusOfAStoppingProcessCausesNoSecondStop`.
