# One cut link disabled a process's real-time order

**Found by** an independent test of the recording, in two of two runs.

**How it showed.** One of two worker machines never reached one of three recorders. Its cluster returned reads that were 500 ms stale, and the run exited with 0.

**Cause.** A process records a handover only from a clock that it has sampled. The timeline stayed on the clock that this process lacked, or returned to it at another process's handover.

**Fix.** `ClockIndex` keeps which recorders the streams of each clock reach, and one link to each other clock every 4.2 s. `TimelineBuilder` takes such a link to a clock that strictly more streams reach, and ignores handovers in the opposite direction.

**Cost.** The links stay in the reader's heap: by estimate 1 MB for each hour with three recorders, and 4 MB with five.

Until the next of those links, a [supplementary timeline](timeline-orders-one-side-of-a-partition.md) orders the process.

**Test.** `PartitionedRunTest.provesAStaleReadOfAProcessThatNeverReachesOneRecorder`.
