# A cell's returned coordinator blocked the next run

**Found by** an independent test of the cells.

**How it showed.** The machine of a cell's coordinator was cut off until the run had ended. After its return, the next run was refused because the fleet was in use.

**Cause.** The root dissolves a cell only on the agents that it reaches. The replaced coordinator stayed connected to the agent on its own machine.

**Fix.** The agents store how each run ended, and a new run's `RunPlanner` tells that end to the agents that missed it. A cell is such a run, so this needed no change of its own.

**Test.** `FencingScenarioTest.nextRunTakesAnAgentThatOnlyAStaleCoordinatorKeepsInUse`, which has no cells.
