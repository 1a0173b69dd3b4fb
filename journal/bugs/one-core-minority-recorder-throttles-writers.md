# One recorder's batch interval slowed every writer

- **Found by:** an independent test of the recording.
- **How it showed:** With one core on one of three recorders, workers started a transaction far less often than `rate` asked, also after that recorder had died.
- **Cause:** A writer used the longest batch interval that any recorder had ever reported.
- **Fix:** It uses the shortest interval that a majority accepts. A slower minority falls behind and catches up from its peers, as under any other overload.
- **Test:** `QuorumWriterTest.batchIntervalAppliesOnlyIfNoMajorityAcceptsAShorterOne`.
