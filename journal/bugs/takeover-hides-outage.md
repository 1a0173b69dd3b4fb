# Statuses that waited for a successor split an outage

**Found by** an independent tester of the harness's failures.

**How it showed.** A database committed nothing for 24 s across a takeover, and a worker's agent joined the successor late. With `max-outage: 20s`, the run reported an outage of 17 s and exited with 0.

**Cause.** `WorkloadMetrics` recognized a backlog only after an earlier status of the same stream, and a successor has none. Appends from before the outage went into a sample in its middle.

**Fix.** An inherited stream's first status begins a backlog, whose appends count for no sample. The workers' own records have them at their true times.

**Test.** `WorkloadMetricsTest.appendsThatAnAgentQueuedWithoutACoordinatorHaveNoSample`.
