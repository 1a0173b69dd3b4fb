# The live checker's heap grew with segments times streams

**Found by** an estimate in `network-checker.md`, and then reproduced.

**How it showed.** 800 stored segments of 5,000 streams each kept 221 MB of heap, about 50 bytes for each stream of each segment. At ten segments a second, 1,000 worker processes would add 1.8 GB an hour.

**Cause.** Each `Segment` keeps its streams' ranges, pairing balances and invocation ends for as long as the history is open.

**Fix.** After the first 524,288 ranges, `SpillFile` moves those values to mapped scratch files, at 40 bytes each. Summaries stay lists, so no reader changed. Reading a summary again on demand was rejected: the search for a dead worker's next clock sample looks at every later summary.

A cold check of a run directory still keeps the summaries of its files in the heap. It ends with a message if they do not fit.

**Test.** `SpillFileTest.heapDoesNotGrowWithSegmentsTimesStreams`. No run with 1,000 worker processes was made.
