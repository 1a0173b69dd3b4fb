# Appends that the sweep's own write released counted as convergence

**Found by** an independent test of the sweep.

**How it showed.** No node showed some acknowledged appends until a write to one of their keys released all of them. The run exited with 0.

**Cause.** The sweep left half of the missing keys unwritten, and took their later appearance as independent of the confirming append. A successor's probe could release them too.

**Fix.** An append counts as having appeared on its own only if every node still lacked it in a pass that began `timeouts.settle` after the write. A repeated sweep [probes last](repeated-probe-releases-appends.md). The cost: a database whose late appends appear within that time of the write is `unknown`. A write that releases other keys later than `timeouts.settle` cannot be told from lag.

**Test.** `SweepEvidenceScenarioTest.appendsThatAConfirmationReleasesDoNotPass` and `successorDoesNotReleaseMissingAppendsWithAProbe`.
