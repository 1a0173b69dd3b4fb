# 18 of 100,000 random schedules violate the oracle (open)

**Found by** a batch of the run simulator at dadf5a12, from seed 3,500,000.

| How it showed | Seeds |
|---|---|
| A tolerated failure needs `heal` | 3561181, 3588293 |
| A stuck part has no explanation | 3527077 |
| A fault is skipped or not skipped wrongly, or the plan's clock pauses | 3512751, 3542466, 3562552, 3576182 |
| A step takes too long | 3511295, 3541195, 3575374 |

**Cause.** Not diagnosed. Each may be an error of the product or of the oracle.

**Test.** `RunSimulationTest.undiagnosedSchedulesKeepTheInvariants` is expected to fail.
