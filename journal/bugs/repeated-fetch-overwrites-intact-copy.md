# A second `fetch` destroyed the only whole copy

**Found by** an independent test of the operator's commands.

**How it showed.** After a verified fetch, the agent's copy was corrupted. A second `fetch` copied it over the local one, and an invalid run became `unknown`.

**Cause.** Each file replaced its predecessor as it arrived, and checksums were verified afterwards.

**Fix.** `StagedCopy` receives the files outside `recorders/`. They replace an earlier copy only if they alone are this run's whole history, under a seal that is at least as new. Otherwise they are added beside it, since two damaged copies can be whole together. Skipping the fetch when the local history is whole was rejected, because `heal` may have sealed again. A repeated fetch needs space for a second copy, and every fetch now syncs its files.

**Test.** `StagedCopyTest`.
