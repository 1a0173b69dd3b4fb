# A worker's short pause was added to an outage

**Found by** an independent tester of the health checks, on Redis.

**How it showed.** A node was paused for 2 s, and the only worker process for 2.5 s from 1.8 s later. The run failed `max-outage: 3500ms`.

**Cause.** A pause of under 4 s that began in an outage counted as running, in the process's record and in the coordinator's samples.

**Fix.** Only the first second of an overdue status interval counts then. A second tester showed that the samples still dated the next statuses within the pause, so those of the next 2 s do not count as running in a sample.

**Cost.** Up to 1 s of the pause still counts. On a starved machine, late statuses shorten a measured outage.

**Test.** `WorkerStartScenarioTest.pauseDoesNotLengthenAnOutage` and `WorkloadMetricsTest.statusesThatASampleCanDateWithinAPauseDoNotMarkAProcessAsRunning`.
