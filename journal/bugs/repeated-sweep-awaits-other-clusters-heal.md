# A repeated sweep waited for another cluster's heal

**Found by** the whole-run simulator (seed 3698597).

**How it showed.** A lost machine returned just after the last sweep. A correct cluster was swept again only when a hung node of another one had used up `timeouts.recovery`.

**Cause.** The run looked for ended exemptions only after its wait for all heals.

**Fix.** That wait ends as soon as a sweep needs a repetition.

**Test.** `RepeatedSweepScenarioTest`.
