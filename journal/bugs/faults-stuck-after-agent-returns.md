# A fault stayed stuck although its agent had returned

**Found by** the whole-run simulator, with the seeds 619357, 629239, 629186 and 639589 on `5c6cdd3`.

| Seeds | What happened | Cause |
|---|---|---|
| 619357, 629239, 629186 | The coordinator itself was cut off during the last fault of a test without a sweep. It sealed about a second after its link returned, with the fault stuck. The first two exited with 3 | The timeout of the heal had expired while no request could arrive, and nothing waited for the agents that had just reconnected |
| 639589 | A paused node's machine was lost, and returned during the final stop. The fault was logged as stuck on a lost machine | The faults were reported before the final stop, and not again |

**Fix.** An agent that returns from an absence gets `timeouts.heal` again (`HealProgress`). With open faults, the coordinator first confirms that it reaches a recorder majority, lets the agents reconnect, and awaits their heals. It awaits the heals and reports the faults once more after the final stop.

**Test.** `ReturningAgentScenarioTest` scripts the four situations, so it does not depend on the schedule generator.
