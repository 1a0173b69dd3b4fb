# Long node logs reached the run directory unredacted

**Found by** an independent test of fleets.

**How it showed.** Three nodes on one machine each printed the password and 70 million lines. The coordinator printed that their agent "did not confirm the end of the run". One collected log had the password, and another was truncated.

**Cause.** An agent redacts the nodes' logs inside `EndRun`, which times out after 90 s. The coordinator then copied the logs of every connected agent, and the agent served them in any state.

**Fix.** An agent refuses to list or read a node's logs while their run is active. During the run's end the reason is `RUN_ENDING`, for which the coordinator repeats the request, within the 10 minutes of the log collection. The cost: a slow redaction delays the exit by up to that time, and an agent that missed the run's end keeps its logs. The coordinator names each agent whose logs it lacks.

**Tests.** `NodeLogAccessTest` and `RunCleanupTest`.
