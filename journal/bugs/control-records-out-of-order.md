# A large history's control records were read out of order

**Found by** `bin/benchmark sweep --nodes 9`, in the first measurement of a sweep of every node.

**How it showed.** All 65,475 digests were recorded, but a reader found only 48,992 of them, and none for 2.3 million keys. With 7,275 digests, from one node for each range, nothing was missing. A check of such a stored run could not be `valid`, and any other record of a stream could be misplaced too.

**Cause.** `BlockHistory.getControlRecords` sorted a parallel stream by stream ID, and relied on equal elements keeping their order. On this JDK they do not in a large input. A stream's first digest has the batch counts for the later ones, so those that were placed before it were dropped. The live checker's stream is sequential, and was not affected.

**Fix.** The records are collected before a sequential sort. The only other parallel sort, of clock measurements, has no order among equal elements.

**Test.** `ControlRecordOrderTest`. Without the fix it misplaced 7,500 of 40,000 records on four cores.
