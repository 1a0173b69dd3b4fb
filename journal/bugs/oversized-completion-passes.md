# A huge corrupt read killed its worker, and the run passed

**Found by** reading, and reproduced by an independent test of the recording.

**How it showed.** One committed read had 4.5 million garbage elements. The worker exited, the read became indeterminate, and the run was `valid`.

**Cause.** Nothing bounded a completion before it was encoded, and its batch exceeded 32 MiB.

**Fix.** If a transaction's lists exceed three quarters of a batch, each is cut to 100,000 elements. No key gets that many appends, so the prefix proves the corruption. A transaction that is still too large is recorded as indeterminate with that reason, and the worker goes on.

**Test.** `WorkerProcessTest.corruptListThatExceedsABatchIsRecordedAsCommittedWithItsStart`.
