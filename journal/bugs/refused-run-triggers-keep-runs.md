# A refused run deleted the last finished run

**Found by** an independent test of the operator's commands.

**How it showed.** With `keep-runs: 1`, a run that was refused for lack of disk space deleted the previous run's history and proofs.

**Cause.** `RunPreparation.createRun` applied the retention before anything had started. It also took every run with an outcome other than bad input as finished, so unsealed runs that awaited `heal`, and starts that never ran a workload, were counted and deleted.

**Fix.** `RunRetention` runs after the outcome, and only a finished run (`RunStatus.classifyCompletion`) deletes, counts or is deleted. Deleting when the workload starts was rejected: the new run can still end without a history. The cost is disk space for one more run.

**Test.** `RunRetentionTest.runWithoutAResultNeitherDeletesNorCountsNorIsDeleted`.
