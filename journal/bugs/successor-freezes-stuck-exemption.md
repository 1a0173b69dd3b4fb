# A successor made a stuck node's exemption permanent

**Found by** the whole-run simulator (seed 607489).

**How it showed.** A hung node was exempt from the sweep because of a stuck fault. After a takeover the fault healed, and the run exited with 0 although that node was never read.

**Cause.** A successor copies each finished sweep into its own log. It copied the resolved form, in which `stuck` had already become `exempt`, and it never looked at a finished cluster again.

**Fix.** It copies the logged form. It also restores a finished sweep's exemptions, so that the cluster repeats its steps when one ends, as it does without a takeover.

**Test.** `SweepEvidenceScenarioTest.successorSweepsANodeWhoseStuckFaultHealsAfterItsClusterHasFinished`.
