# `keep-runs` deleted another test file's runs

**Found by** an independent test of retention.

**How it showed.** A run of `suite-b/test.yaml` deleted the proofs of `suite-a/test.yaml`, which had no `keep-runs`.

**Cause.** Runs were matched by `name`, whose default is the file's base name.

**Fix.** A run stores its test file's path, relative to the directory of runs so that a project can move, and retention compares both. Sparing only runs without `keep-runs` would still let a suite with a count of 1 prune one with 30. The cost: runs of earlier releases, and of a test file that was moved, are never deleted.

**Test.** `RunRetentionTest.deletesOnlyOldFinishedRunsOfTheSameTest`.
