# One slow client program kept all workers of its process idle

**Found by** an independent tester of [the fix to a client's start](client-start-counts-as-outage.md), which caused it.

**How it showed.** One of four programs never answered `initialize`, or eight started one at a time. A correct Redis exited with 2.

**Cause.** `loadDriver` awaited every program, and the workload's start awaits `loadDriver`.

**Fix.** It returns when the first program is initialized, or all have failed.

**Cost.** None.

**Test.** `ExternalPluginTest.loadDriverReturnsWhileOneProgramIsStillStarting`.
