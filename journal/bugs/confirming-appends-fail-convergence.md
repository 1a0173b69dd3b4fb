# The sweep's own appends failed `convergence`

**Found by** an independent test of the sweep.

**How it showed.** Every node's pinned reads were stale by 20 s, under a `timeouts.recovery` of 30 s. Nothing was lost, and the run exited with 4.

**Cause.** The next listing expected the confirming appends on every node, by the deadline that had begun long before they were written.

**Fix.** `KeyListing` expects a confirmed key at its length before the confirmation. A new deadline for those appends would let each confirmation cause another.

**Test.** `SweepEvidenceScenarioTest.confirmingAppendsNeedNotAppearWithinTheRecoveryTimeout`.
