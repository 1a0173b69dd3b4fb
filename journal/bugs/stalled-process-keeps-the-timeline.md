# A stalled, isolated process kept the timeline

**Found by** an independent test of the timeline, in two of two runs.

**How it showed.** At 15 transactions a second, the machine of the worker process and of one recorder is isolated for 20 s. The process is replaced after 17 s, and its replacement's reads are 1 s stale for the remaining 3 s. The machine returns, and the run exits with 0. If it never returns, the run exits with 1.

**Cause.** The timeline follows the isolated process's handover. `TimelineBuilder.hasMoreWeight` counts samples, not transactions: the stalled process samples throughout the partition, while the majority side has no process for the first `timeouts.agent`.

**Fix.** The choice is unchanged, but no longer decides the verdict: the clocks that the process reaches are [supplementary timelines](timeline-orders-one-side-of-a-partition.md).

**Test.** `PartitionedRunTest.provesAStaleReadOfAProcessThatReplacesAStalledOneLateInThePartition`.
