# A second restart made an exposed old disk look intact again

**Found by** an independent test of the recording, by reading.

**How it showed.** A recorder with an old disk had learned from a writer what it lacked, and restarted after the writer had ended. It reported a complete disk, and a reader counted its directory as intact, so the missing batches left no gap.

**Cause.** The recorder wrote its [required lengths](trailing-recorder-causes-a-gap.md) to `membership`, but never read them, and overwrote the file at its next start.

**Fix.** A start loads them. It costs nothing.

**Test.** `OldDiskTest.oldDiskStaysExposedAfterAnotherRestartWithoutTheWriter`.
