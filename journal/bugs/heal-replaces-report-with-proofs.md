# `heal` replaced a report that proved anomalies with an empty one

**Found by** an independent test of the operator's tools.

**How it showed.** A fleet run lost its recorders after an anomaly was proven, and reported it beside the gap. `heal` followed while they were away. Its report of 0 transactions replaced that one, and nothing listed the proofs any more.

**Cause.** The coordinator copied a checker's files over those in the run directory.

**Fix.** `FetchedResults` stages them, for a cell too. A report without a verdict and without a proof does not replace one with a proof. Any other moves the earlier one to `earlier-reports/N`, if it lacks one of its proofs. `heal` and `status` still print the summary of the last check, and `heal` says that the report was kept.

**Test.** `ReportDirectoryTest.fetchedReportWithoutAVerdictDoesNotReplaceOneWithAProof`.
