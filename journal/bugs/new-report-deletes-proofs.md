# A new report deleted a run's proofs

**Found by** reading, and then reproduced by tests.

**How it showed.** `check RUN -c WEAKER -d RUN`, or `report RUN` on a damaged history, deleted the run's proofs. So did any report that failed while it was written. A refused `run --directory DIR` replaced a `junit.xml` of the user's.

**Cause.** `ReportDirectory.writeFiles` deleted the earlier report first, whatever the new one held. `RunCommand` took every `junit.xml` for an earlier run's.

**Fix.** A report is written to a staging directory and then moved in; only a passing one is still deleted first. In a run directory, a report with proofs that its successor lacks is kept in `earlier-reports/N`. Refusing `-c` with `-d RUN` would not have covered the damaged history. A refused run replaces only a suite that Isoproof wrote.

**Test.** `ReportDirectoryTest.runKeepsTheProofsThatANewReportLacks` and `reportThatCannotBeWrittenLeavesTheEarlierProofs`; `CommandFailureTest.refusedRunLeavesTheUsersSuite`.
