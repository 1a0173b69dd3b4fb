# Catch-up used the space that is reserved for the seal

**Found by** reading, and reproduced by an independent tester of the recording.

**How it showed.** A full recorder fetched from its peers the batches that it had refused, until 0.73 of 20 MiB were left.

**Cause.** Catch-up could always use the reserved space, although only a restart and the seal depend on that.

**Fix.** An active recorder of a run that is not being sealed fetches only what it would accept from a writer.

**Test.** `CatchUpTest.fullRecorderFetchesOnlyForARestartOrTheSeal`.
