# 18 of 100,000 random schedules violate the oracle (open)

**Found by** a batch of the run simulator at dadf5a12, from seed 3,500,000.

| How it showed | Seeds |
|---|---|
| `convergence` fails for a node that the oracle holds blameless | 3511707, 3567547, 3584174, 3587775 |
| A node's result is `lagging` or `not-checked` without a reason that the oracle knows | 3564084, 3568453 |
| A node is logged as up while it does not run | 3503498, 3544743 |
| A tolerated failure needs `heal` | 3561181, 3588293 |
| A stuck part has no explanation | 3527077 |
| A fault is skipped or not skipped wrongly, or the plan's clock pauses | 3512751, 3542466, 3562552, 3576182 |
| A step takes too long | 3511295, 3541195, 3575374 |

**Cause.** Not diagnosed. Each may be an error of the product or of the oracle.

**Test.** `RunSimulationTest.undiagnosedSchedulesKeepTheInvariants` is expected to fail.
