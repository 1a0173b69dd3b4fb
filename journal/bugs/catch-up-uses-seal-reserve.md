# Catch-up used the space that is reserved for the seal

**Found by** reading, and reproduced by an independent test of the recording.

**How it showed.** A full recorder fetched from its peers the batches that it had refused, until 0.73 of 20 MiB were left.

**Cause.** Catch-up could always use the reserved space, although only a restart and the seal depend on that.

**Fix.** An active recorder of a run that is not being sealed fetches only what it would accept from a writer. With only that, the test's script still showed one failed write, after the workload. So the store also refuses a reply that does not fit on the file system, and catch-up pauses until it would.

**Test.** `CatchUpTest.fullRecorderFetchesOnlyForARestartOrTheSeal` and `RecorderStoreTest.pausesCatchUpUntilTheFileSystemHasRoomForAReply`.
