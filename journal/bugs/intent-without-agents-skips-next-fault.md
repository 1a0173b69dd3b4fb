# An intent without agents made a successor skip the next fault

**Found by** the simulator, after its oracle's excuse for skips was narrowed (seed 2043818).

**How it showed.** A successor gave up an overdue fault whose only target was lost. It skipped the next one, because the cluster was "still recovering" from the first.

**Cause.** Until the next tick logged it as healed, a fault without any agent counted as a recovery.

**Fix.** Such a fault has nothing to recover from.

**Test.** `RunSimulationTest.intentWithoutAgentsSkipsNoFault` fails without the fix.
