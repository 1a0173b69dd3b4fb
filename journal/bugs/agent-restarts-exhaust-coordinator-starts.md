# Four agent restarts left a cell without a result

**Found by** an independent test of the cells.

**How it showed.** The agent of the active coordinator got SIGTERM four times, each time after the cell had recovered.

**Cause.** A cell had three starts for the whole run.

**Fix.** Only starts since the cell last advanced count, up to 8, with growing delays. A later phase or more of the planned duration is an advance. A higher epoch is not, because a coordinator that crashes after each takeover would be restarted for ever.

**Test.** `RootCoordinatorTest.cellThatAdvancesSurvivesAnyNumberOfAgentRestarts`, which expects exit code 0.
