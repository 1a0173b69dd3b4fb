# A cell lost its verdict with its two coordinator machines

**Found by** an independent tester of the cells.

**How it showed.** Both machines lost power after "anomaly proven". All recorders were intact, and the run exited with 2.

**Cause.** The root started coordinators only on the two planned machines.

**Fix.** `CellCoordinators` starts a successor on any of the cell's agents, with the placement that the root knows, and has the other agents dial it (`AddCoordinators`). The root needs no proof that the old ones are dead: a successor stands by if it reaches one, and otherwise the recorders fence. A later root finds replacements by asking each agent once.

That was not enough: the case still exited with 2. The two machines also had all workers and checkers. The successor could not sweep, and its new checker announced nothing before the final check, so the history was left unsealed for `heal`. The run log now has `AnomalyAnnounced`, and a successor that reads it seals. An anomaly that no live checker had announced still leaves such a run `unknown`, until `heal` finishes it.

**Test.** `RootCoordinatorTest.thirdMachineResumesACellThatHasLostBothCoordinators`, `AnnouncedAnomalyScenarioTest`, `CellRunTest.cellThatLosesBothCoordinatorMachinesDeliversItsProofs`.

**Open.** `UnreportedProofScenarioTest.anomalyThatOnlyTheFinalCheckFindsIsInvalidWithoutWorkerMachines` shows the anomaly that was not announced, and is expected to fail. The run needs no cells for it.
