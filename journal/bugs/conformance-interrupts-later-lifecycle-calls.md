# `conformance` interrupted the later calls of a slow `setUp` or `tearDown`

**Found by** an independent test of the fix for [a slow `tearDown`](conformance-interrupts-slow-tear-down.md).

**How it showed.** With `workload.timeout: 500ms`, a correct external plugin whose `tear-down` took 6 s failed `run-isolation`. One whose `set-up` took 6 s failed `repeated-set-up`. Both exited with 1.

**Cause.** Only the first `setUp` and the last `tearDown` had `timeouts.startup`. The other three calls had ten times `workload.timeout`. An interrupted `setUp` of the second run also passed `run-isolation` without testing it.

**Fix.** Each call of either method has `timeouts.startup`.

**Test.** `ConformanceSuiteTest.passesATearDownThatOutlastsTheRetryTimeout` and `passesASetUpThatOutlastsTheRetryTimeout`.
