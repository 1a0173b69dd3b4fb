# A run passed with one fault of thirteen

- **Found by:** an independent audit of the promises.
- **How it showed:** A node recovered slowly from the first crash, the other twelve faults were skipped, and the run exited with 0.
- **Cause:** A skipped fault left the plan, together with its kind ([the earlier choice](../run-coverage.md#skipped-faults)).
- **Fix:** A quarter of the faults as first planned must take effect, or ten, and so must every planned kind. A database that skips half of its faults would often lose a kind by chance, so `SkippedKinds` starts a skipped kind in place of the next fault that would repeat one. A stuck fault still explains the skips, so that such a run exits with 3. The cost is that a short run of a database that recovers slowly needs a longer `faults.interval` or `duration`.
- **Test:** `CheckOutcomeTest.skipsMustLeaveAQuarterOfTheFaultsOrTen` and `FaultScenarioTest.skippedKindReplacesTheNextFaultThatWouldRepeatAKind`. The simulator's oracle has the same floor.
