# A `heal` that exited with 254 made the run impossible to finish

**Found by** an independent test of the operator's tools.

**How it showed.** A run's processes died, and the first `heal` lacked the password's variable, or found the coordinator's port in use. The second printed "No fault remains." and did not resume the run. `status` exited with 254 for ever.

**Cause.** The refusal replaced the run's status, and counted as a final outcome.

**Fix.** After a refusal that follows the workload's start, `StatusBackup` restores the status from before that `run` or `heal`, so the run still needs a `heal`. `heal` reads the secrets first, so that a missing one stops no node and deletes no log.

**Cost.** Without the secrets, `heal` of an unfinished run without cells now heals no fault unless it has `--clean-up-only`, as its message says. After a `run` with such a refusal, `status` exits with 2 and advises `heal`. A directory in which an earlier release stored the refusal stays final.

**Test.** `RunFilesTest.refusalAfterTheWorkloadHasStartedIsNotFinal` and `RunOutcomeTest.healThatCannotReadASecretLeavesTheRunToTheNextHeal`.
