# Catch-up refetched a reply that did not fit, or never resumed

**Found by** an independent review of [the fix for the reserved space](catch-up-uses-seal-reserve.md), by reading.

**How it showed.** In a unit test, an active recorder at once requested again a reply that it had refused. A restarting recorder near its size limit stayed paused after the file system had room again. It was not reproduced with real processes.

**Cause.** Only urgent catch-up honoured the pause. The pause began by the file system's free space, but ended by the smaller of that and the space under the size limit.

**Fix.** Every catch-up honours the pause, which depends only on the file system.

**Test.** `CatchUpTest.replyThatDoesNotFitIsFetchedAgainOnlyAfterSpaceIsFreed`.
