# One slow client program kept all workers of its process idle

**Found by** an independent test of [the fix to a client's start](client-start-counts-as-outage.md), which caused it.

**How it showed.** One of four programs never answered `initialize`, or eight started one at a time. A correct Redis exited with 2.

**Cause.** `loadDriver` awaited every program, and the workload's start awaits `loadDriver`.

**Fix.** It returns when the first program is initialized, or all have failed.

That left a second cause. Each user was bound to one program, initialized or not. With `workers-per-program: 1`, the marker's append could take the only fast program, which then stayed unused while every worker waited for a slow one. A user now takes any initialized program.

**Cost.** None.

**Test.** `ExternalPluginTest.loadDriverReturnsWhileOneProgramIsStillStarting` and `ProgramPoolTest`.
