# `keep-runs` deleted a run that `heal` needed

**Found by** an independent test of the operator's commands.

**How it showed.** The nodes of a `--leave-db-running` run lost their directory and ran on, and no `heal` could stop them. Reading showed the same for a run with a stuck fault.

**Cause.** Retention looked at the outcome alone.

**Fix.** A local run stays while its agent has a saved run, which is exactly while `heal` has work. A fleet run stays while its last status has an open fault on a machine that is not lost, until a `heal` leaves the mark `healed`. Faults on lost machines are routine in a large fleet, and would otherwise keep every night. Nodes that a fleet run left are stopped by its successor.

**Test.** `RunRetentionTest.localRunStaysWhileItsAgentHasLeftovers` and `fleetRunWithAnOpenFaultStaysUntilItIsHealed`.
