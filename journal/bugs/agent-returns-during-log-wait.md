# An agent that returned while its logs were awaited left the run unknown

**Found by** the simulator (seed 216891), and reproduced by an independent test.

**How it showed.** An agent hung through the final stop, and returned while the coordinator still waited for its logs. The run exited with 2, although all evidence was available.

**Cause.** `RunPhases` finished the nodes' timeline before it waited for the logs.

**Fix.** The timeline is finished after that wait. An agent that returns meanwhile stops its nodes, and only then reads their logs to the end.

**Test.** `FinalStopScenarioTest.agentThatReturnsWhileItsLogsAreAwaitedCompletesTheStop`.
