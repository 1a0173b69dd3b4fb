# The nightly recipe fetched no history if a machine was absent

**Found by** an independent test of fleets, with `bash -e` and not on GitHub.

**How it showed.** An invalid run lost a worker machine. After the recipe of docs/fleet.md, the run directory had no history.

**Cause.** `heal` and `fetch` shared one step, which ends at the first failing command. `heal` [exits with 3](heal-ignores-absent-agent.md) if any agent is absent.

**Fix.** `fetch` has a step of its own, with the same condition.

**Test.** `NightlyRecipeTest`.
