# `heal` without any agent waited for all of `timeouts.check`

**Found by** an independent test of the operator's tools.

**How it showed.** No agent connected, and `heal` printed nothing after "cannot read the run's log".

**Cause.** The check gave up only after five starts of a checker, and there was no agent to start one on.

**Fix.** A `heal` that has neither an epoch nor an agent ends the check at once. The run stays unfinished.

**Test.** `UnreportedProofScenarioTest.healWithoutAnyAgentDoesNotWaitForTheCheckTimeout`.
