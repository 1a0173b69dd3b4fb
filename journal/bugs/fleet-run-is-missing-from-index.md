# A fleet run without cells did not update `runs/index.html`

**Found by** an independent test of the operator's tools.

**How it showed.** The page was missing, or still showed only an earlier valid night after an invalid one.

**Cause.** Only the writer of a report updated the index beside it. On a fleet, that is the checker, in its agent's directory.

**Fix.** `run` and `heal` update the index when a fleet run has ended.

**Test.** `FleetRunTest.logPatternMatchesOnTheNodesOwnMachine`.
