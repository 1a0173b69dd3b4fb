# A partition at the first start gave one run two histories

**Found by** following up the limit of [an earlier fix](stale-coordinator-moves-recorders-as-at-first-start.md), in the simulator and with real processes, and at the same time by an independent test of the recorders.

**How it showed.** Before the first epoch, a partition left the standby with one of three recorders and a spare. It moved the other two to the spare, got epoch 1 from them, and sealed an empty history.
The first coordinator had epoch 1 too. When the partition ended, it adopted the standby's outcome: exit code 2 and no transactions, although over 2,500 were recorded. In one of the test's runs, a proven anomaly was lost too.

**Cause.** At the first start a move needs no complete disks, and nothing limited the number of moves. So both sides of a partition could assemble a whole group. The first coordinator could be the minority side too.

**Fix.** A coordinator that may not be the only one moves a recorder at the first start only while the recorder or the agent answers on a majority of the planned machines. Only one side has that majority.

**Cost.** With a standby or in a cell, a run whose planned recorder machines lose their majority before the first epoch exits with 2 after `timeouts.startup`. Spares used to start it.

**Test.** `StaleFirstStartScenarioTest.coordinatorThatIsCutOffWithASpareMovesNoRecorder`. With real processes, one run each: exit code 2 before, and 0 with every call in the history after. The test's two failing cases, with either coordinator cut off, then got their correct verdicts too. So did a third, in which a restarted coordinator reached only new agents during the workload.
