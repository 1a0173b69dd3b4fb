# With slow disks, one cut link disabled a process's real-time order

**Found by** an independent test of the timeline, in two of two runs.

**How it showed.** One of two worker machines never reaches one recorder, and the other two recorders' syncs take 300 ms. That machine's reads are 3 s stale for 30 s, and the run exits with 0. Without the cut, it exits with 1.

**Cause.** The timeline stays on the unreachable recorder. [The fix for one cut link](one-cut-link-disables-real-time-check.md) assumes frequent samples in two places: `StreamIndexer.REACHABLE_MICROS` is 500 ms, and `ClockIndex.getReachability` needs a sample in each of four 262 ms buckets. Which of them decides is not confirmed.

**Fix.** The choice is unchanged, but no longer decides the verdict: the clocks that the process reaches are [supplementary timelines](timeline-orders-one-side-of-a-partition.md).

**Test.** `PartitionedRunTest.provesAStaleReadOfAProcessThatReachesOnlyRecordersWithSlowDisks`.
