# A `heal` that exited with 254 made the run impossible to finish

**Found by** an independent tester of the operator's tools.

**How it showed.** A run's processes died, and the first `heal` lacked the password's variable, or found the coordinator's port in use. The second printed "No fault remains." and did not resume the run. `status` exited with 254 for ever.

**Cause.** The refusal replaced the run's status, and counted as a final outcome.

**Fix.** A refusal after the workload has started is not final, which also repairs such directories. `heal` restores the earlier status after one. It reads the secrets first, so that a missing one stops no node and deletes no log.

**Cost.** Without the secrets, `heal` of an unfinished run without cells now heals no fault unless it has `--clean-up-only`, as its message says.

**Test.** `RunFilesTest.refusalAfterTheWorkloadHasStartedIsNotFinal` and `RunOutcomeTest.healThatCannotReadASecretLeavesTheRunToTheNextHeal`.
