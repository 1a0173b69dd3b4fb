# `conformance` failed a correct plugin whose `tearDown` was slow

**Found by** `TutorialTest`, on a loaded machine.

**How it showed.** The Java tutorial's plugin failed `tear-down` with "Closed by interrupt", and `conformance` exited with 1.

**Cause.** The call was interrupted after ten times `workload.timeout`, which limits transactions, not the deletion of a run's data. The plugin deletes each key with an fsync.

**Fix.** `tearDown` has `timeouts.startup`, like the first `setUp`.

**Test.** `ConformanceSuiteTest.passesATearDownThatOutlastsTheRetryTimeout`.
