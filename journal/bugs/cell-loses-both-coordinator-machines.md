# A cell lost its verdict with its two coordinator machines

**Found by** an independent test of the cells.

**How it showed.** Both machines lost power after "anomaly proven". All recorders were intact, and the run exited with 2.

**Cause.** The root started coordinators only on the two planned machines.

**Fix.** `CellCoordinators` starts a successor on any of the cell's agents, with the placement that the root knows, and has the other agents dial it (`AddCoordinators`). The root needs no proof that the old ones are dead: a successor stands by if it reaches one, and otherwise the recorders fence. A later root finds replacements by asking each agent once.

That was not enough: the case still exited with 2. The two machines also had all workers and checkers. The successor could not sweep, and its new checker announced nothing before the final check, so the history was left unsealed for `heal`. The run log now has `AnomalyAnnounced`, and a successor that reads it seals.

An anomaly that only the check of the unsealed history found still left the run `unknown`, also without cells. `VerdictPhase` now seals after such a check, and repeats it with new checkers. That costs a second check of the whole history, with its own `timeouts.check`.

**Test.** `RootCoordinatorTest.thirdMachineResumesACellThatHasLostBothCoordinators`, `AnnouncedAnomalyScenarioTest`, `CellRunTest.cellThatLosesBothCoordinatorMachinesDeliversItsProofs`, `UnreportedProofScenarioTest.anomalyThatOnlyTheFinalCheckFindsIsInvalidWithoutWorkerMachines`.
