# A stale coordinator moved recorders as at the first start

**Found by** the whole-run simulator (seeds 3881427 and 3881584).

**How it showed.** A standby was cut off, or the first coordinator hung, before any epoch existed. It later moved a healthy recorder to its own machine. Together with the other coordinator's moves that gave up a majority of the disks, and `heal` could not seal the run.

**Cause.** At the first start nothing is recorded, so a coordinator moves a recorder without any peer's reply. Both took the lack of an epoch among the few processes that they reached for that state.

**Fix.** It is no first start if an agent refuses the run because it has ended or has another coordinator. A successor also needs two agents that serve the run without an epoch.

A coordinator that is cut off together with a second agent needed [another fix](partition-at-first-start-forks-history.md).

**Cost.** A successor that reaches only one agent before the first epoch cannot start the run.

**Test.** `StaleFirstStartScenarioTest`. It was not reproduced with real processes.
