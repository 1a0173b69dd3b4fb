# A segment that was renamed during a read failed the read

**Found by** reading, and reproduced by an independent tester of the recording.

**How it showed.** When one copy's segments became `*.damaged` during `export` or `check`, the first ended with a stack trace and the second with 254. Exports of a running, healthy history sometimes claimed gaps.

**Cause.** A segment is reopened by name for each read, and a block cannot change to another copy once its rows are numbered. `RunCopies` read `membership` after the scan, when it could list newer batches.

**Fix.** A reader follows the rename; every section still has its checksum. `export` reports a failed read as `check` does. `membership` is read before the scan.

A history also maps its segment files, up to 16,384 in a process, and reads a mapping only if its file has been deleted. That needs no file descriptor and no resident memory.

**Remaining limit.** A segment that is overwritten or truncated after its rows were read, or is deleted and beyond that count, still ends the command with 254. A second attempt succeeds. Other copies order the rows differently, and keeping the first order would cost memory for each batch. `readsTheSameRowsFromOtherCopiesAfterTheSegmentIsOverwritten` is expected to fail.

**Test.** `RunHistoryTest.readsTheSameRowsAfterARecorderHasRenamedTheSegmentAsDamaged`, `readsTheSameRowsAfterTheSegmentIsDeleted` and `findsNoGapIfRecordersStoreBatchesDuringTheScan`.
