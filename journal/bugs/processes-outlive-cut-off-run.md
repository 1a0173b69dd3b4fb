# Processes remain on an agent that missed the end of its run (no bug)

**Found by** an independent audit of fleets under failures: 17 of 74 random runs left processes after a failure near the end.

**Why it is no bug.** An agent that is cut off cannot tell the run's end from a takeover, so it keeps its processes for `abandon-timeout-seconds`, 600 by default. In the simulator, which runs the real `AgentService`, nodes, recorders and workers all stop after that timeout, whether or not the link returns. A restart of the agent starts the timeout again. The 17 runs were not repeated with a wait that long.

**Test.** `AbandonedAgentScenarioTest`.
