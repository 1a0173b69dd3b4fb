# A stored run with unverified disks became invalid

**Found by** an independent test of [the fix of such moves](replacement-trusts-old-disk.md).

**How it showed.** The previous release recorded a correct store, and lost operations in a move that it logged with `unverifiedDisks`. It exited with 2. The new `check` of that directory exited with 1, for a `garbage-read`.

**Cause.** The fix deleted the reader of that field together with its writer, but stored control logs still have it.

**Fix.** `PossibleLoss` reads the field again.

**Cost.** None.

**Test.** `PossibleLossTest`.
