# The timeline orders only one side of a partition (open)

**Found by** the developer who fixed [the loss of all order in a partition](BUG-returning-recorder-erases-real-time-order.md), in a unit test.

**How it shows.** A worker process that reaches only a minority of the recorders still runs its lookahead. A stale read among those transactions passes, although recorded messages prove it. The same holds whenever no recorder is reachable from all processes. Neither the outcome nor the reported clock-skew bound shows the missing order.

If a live checker has proven such an anomaly on an earlier timeline, the run exits with 1. A later `isoproof check`, or a checker that was restarted, exits with 2, and the export passes.

**Cause.** A transaction has one interval on one timeline. Intervals cannot order two groups of transactions internally without also ordering some of one group before some of the other, which no message proves.

**Fix.** None yet. The checker would need one chain of real-time edges for each side.

**Test.** `PartitionedRunTest.provesAStaleReadOnTheMinoritySide`, expected to fail.
