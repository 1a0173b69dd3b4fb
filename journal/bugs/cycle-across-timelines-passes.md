# A cycle with real-time edges of two timelines passed

**Found by** a review of the [supplementary timelines](timeline-orders-one-side-of-a-partition.md), in a unit test.

**How it showed.** While the recorders were partitioned, each side appended to a key and later missed the other side's append. Recorded messages proved both real-time edges, but the history was valid under `strict-serializable`.

**Cause.** Each timeline was searched on its own, and neither has both edges.

**Fix.** One search has the edges of all timelines (`TimelineUnion`), with a cursor for each. It still compares only times of one timeline, and each edge has its own message chain. So it adds no edge, and neither the proof format nor a verifier changed.

**Cost.** The times of all supplementary timelines are in memory together. A run without one is searched as before.

**Test.** `PartitionedRunTest.provesACycleWithARealtimeEdgeOnEachSide`, and `cycleThroughAllSidesNeedsAStaleReadOnEach` for up to five sides, live and cold.
