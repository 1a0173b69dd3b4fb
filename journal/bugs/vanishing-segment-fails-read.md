# A segment that was renamed during a read failed the read

**Found by** reading, and reproduced by an independent test of the recording.

**How it showed.** When one copy's segments became `*.damaged` during `export` or `check`, the first ended with a stack trace and the second with 254. Exports of a running, healthy history sometimes claimed gaps.

**Cause.** A segment is reopened by name for each read, and a block cannot change to another copy once its rows are numbered. `RunCopies` read `membership` after the scan, when it could list newer batches.

**Fix.** A reader follows the rename; every section still has its checksum. `export` reports a failed read as `check` does. `membership` is read before the scan.

A history also maps its segment files, up to 16,384 in a process, and reads a mapping only if its file has been deleted. That needs no file descriptor and no resident memory.
An independent test of that fix truncated a segment and then deleted it, and the read of the mapping ended both commands with 255. So the kernel now copies the mapping through a pipe, which fails with an ordinary error.
Catching the JVM's `InternalError` was tried first, but it is asynchronous: in a test, it broke the initialization of a JDK class.

If a segment is overwritten or truncated after its rows were read, it is rebuilt from the other copies. They interleave the streams differently, so `BatchOrders` saves each segment's order at its first read.
If no copy has some of its rows by then, the command still ends with 254, and a second attempt reports the gap.

**Cost.** One or two bytes for each batch, in a temporary file after the first 16 MiB, and one more read of each segment's row section.

**Test.** `RunHistoryTest.readsTheSameRowsAfterARecorderHasRenamedTheSegmentAsDamaged`, `readsTheSameRowsAfterTheSegmentIsDeleted`, `readsTheSameRowsFromOtherCopiesAfterTheSegmentIsOverwritten`, `readsTheSameRowsFromOtherCopiesAfterTheSegmentIsTruncatedAndDeleted` and `findsNoGapIfRecordersStoreBatchesDuringTheScan`.
