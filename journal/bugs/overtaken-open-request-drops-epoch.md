# An overtaken `OpenRun` took a connection's epoch away

**Found by** the whole-run simulator, once its oracle checked faults after a takeover. The defect came with the fix in [partitioned-standby-ends-healthy-run.md](partitioned-standby-ends-healthy-run.md), and was never released.

**How it showed.** After a takeover, every fault on one agent failed with "Stale epoch 0", and a correct database got exit code 2.

**Cause.** A successor sends `OpenRun` with epoch 0, and again with its epoch. The agent serves requests concurrently, and bound the connection to whichever it served last.

**Fix.** An `OpenRun` without an epoch keeps the epoch that its connection already has for the run.

**Test.** `FencingTest.overtakenRequestWithoutAnEpochKeepsTheEpochOfItsConnection`.
