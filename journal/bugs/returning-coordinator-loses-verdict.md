# A returning coordinator exited with another code than its standby

**Found by** an independent audit of fleets under failures. The codes also differed in 7 of 74 random runs.

**How it showed.** The standby finished the run and exited with 1. The first coordinator came back later, found nobody, and exited with 2.

**Cause.** The outcome existed only in the finishing coordinator, which served it for three polls.

**Fix.** `EndRun` carries the last status, and each agent stores it. A coordinator that finds the run ended asks the agents (`RunEndQuery`), prints that outcome, and passes the end to agents that missed it (`RunEndAdoption`). The planner of the next run passes it on too, so a stale coordinator cannot keep an agent busy.

**Limit.** A coordinator that reaches neither its successor nor any agent that has the end cannot know the outcome, and exits with 2.

**Test.** `FencingScenarioTest`: `returningCoordinatorGetsTheOutcomeFromRestartedAgents`, `fencedCoordinatorThatCannotReachItsSuccessorGetsTheOutcome` and `nextRunTakesAnAgentThatOnlyAStaleCoordinatorKeepsInUse`.
