# The merged report called the highest cell's median the median

**Found by** reading.

**How it showed.** The clock-skew bound of a run with cells read "median 2.00 ms" for cells with 1 ms and 2 ms.

**Cause.** Medians cannot be merged. The documents said that the highest is shown, and the report did not.

**Fix.** The report says so. The value decides nothing, since each cell is checked with its own bounds.

A machine that is lost after a cell's results are written is only in the progress log. That is no bug: the history is sealed, the faults are confirmed and the logs are read by then, so the loss changes no evidence.

**Test.** `MergedReportTest.medianOfTheClockSkewBoundIsLabelledAsTheHighestCells`.
