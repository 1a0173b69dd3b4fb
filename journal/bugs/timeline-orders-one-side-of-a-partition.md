# The timeline ordered only one side of a partition

**Found during** the fix of [the loss of all order in a partition](returning-recorder-erases-real-time-order.md), in a unit test.

**How it showed.** A worker process that reached only a minority of the recorders still ran its lookahead. A stale read among those transactions passed, although recorded messages proved it. The same held whenever no recorder was reachable from all processes. The reported clock-skew bound did not show the missing order.

**Cause.** A transaction had one interval on one timeline. Intervals cannot order two groups of transactions internally without also ordering some of one group before some of the other, which no message proves. So no choice of clocks can fix it, and neither can bounds through another clock: the two sides exchange no message.

**Fix.**

- `TimelineCoverage` finds the transactions that some recorder's clock bounds much better than the timeline does. That clock alone is then a supplementary timeline, for the blocks of that period.
- The final check searches the dependency graph again [with all of them](cycle-across-timelines-passes.md), and only from the pages whose first search reached those blocks. Times of different timelines are never compared. The evidence is a chain of two samples, so no format or verifier changed.
- The widest clock-skew bound includes the greatest uncertainty of a transaction on the main timeline.

**Cost.** The final check decodes the times of each block again in which a stream lacked samples for 200 ms, and those of each supplementary timeline. A check without real-time order omits the uncertainty from its bound (`SkewBoundTest`): while it decoded the times only for that, a cold check of 360 million transactions took 19.8 s instead of 17.1 s.

**Remaining limits.** Two processes without a common recorder are unordered, which the bound shows. These anomalies are not announced during the run, and [an export](export-passes-without-the-order-of-its-run.md) only names them.

**Test.** `PartitionedRunTest.provesAStaleReadOnTheMinoritySide`, `provesAStaleReadOfEachPairOfProcessesThatShareOneRecorder`, `uncertaintyCoversTheTimeInWhichTwoProcessesShareNoRecorder` and `decidesARunWithRandomPartitions`, which also passed 600 seeds, live and cold.
