# The export of an invalid run passed

**Found by** an independent test of the supplementary timelines.

**How it showed.** A run with a stale read on the minority side of a partition was `invalid`, and its export `valid`.

**Cause.** The line order of a Jepsen file can express only one timeline.

**Fix.** A whole export carries an `AnomalyAnnounced` record for each `-process` or `-realtime` type that the run announced, or that a check proves if the run has supplementary timelines.
A check that forbids such a type and has no proof is `unknown`. The export of a correct database has no such record. Elle ignores the records, and an excerpt has none.

**Cost.** `export` first checks a run that has supplementary timelines.

**Test.** `ExportRecordsTest`.
