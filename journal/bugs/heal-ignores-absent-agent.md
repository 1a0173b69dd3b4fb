# A fleet's `heal` ignored an absent agent

**Found by** reading, and reproduced by an independent test.

**How it showed.** `heal --clean-up-only` printed "No fault remains." while the node and the recorder of a dead agent ran on.

**Cause.** `AgentRelease` required only the agents of the last status's open faults.

**Fix.** It names each absent agent of the placement, and counts the other absent ones against `fleet.agents`. Either gives exit code 3, also if that agent never joined the run: the run directory does not say which did.

**Test.** `RootCoordinatorTest.cleanUpOfAnUndividedRunNeedsEveryAgentsAnswer`.
