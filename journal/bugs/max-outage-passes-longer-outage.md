# `max-outage: 3s` passed an outage of 4.4 s

**Found by** an independent tester of the connectors.

**How it showed.** A Redis node was paused for 4.4 s. The run exited with 0 and printed "longest outage 2.032s".

**Cause.** A worker's report and a coordinator's sample each cover a second, and all of it counted as committing if one append did. Their union took up to 3 s from an outage.

**Fix.** Each worker process also records `commitSpans`, the times of its commits, joined across gaps under 1 s. Where every process of a cluster has such a record, only those times count. Elsewhere the reports still do, because a killed process loses its last record, and a missing commit must not fail a correct database. Stored runs have no spans, and keep their verdicts.

A tester of this fix then failed a correct database with a worker pause of 2.5 s, and with a slow client start. So a late status counts as committing unless an outage preceded it, and spans count only from a process's first commit.

**Cost.** Each committed append reads the clock and takes a lock.

**Test.** `CheckOutcomeTest.outageIsExactIfEveryProcessHasRecordedItsCommits`, `reportWithTheFirstCommitIsNoOutage`, `ActivityTrackerTest.gapOfASecondEndsACommitSpan` and `shortPauseIsNoOutageUnlessItFollowsOne`.
