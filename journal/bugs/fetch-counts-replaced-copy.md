# `fetch` counted a replaced recorder's disk toward the majority

**Found by** an independent test of [the search for other copies](fetch-misses-replacement-recorders.md), which caused it, with real processes, 2 of 2.

**How it showed.** r1 was replaced, and then r2 was lost. Both machines returned, and the two with the sealed history were unreachable. `fetch` exited with 0, although it had 1,087 of 1,789 transactions and none of the anomalies. The test then wrote a case in which the truncated copies of a correct database can show a `garbage-read`; with the fix, its `check` exits with 2.

**Cause.** The search also finds a recorder's earlier locations. Readers count intact directories by recorder index, so the old r1 and r2 made an unsealed history whole.

**Fix.** A copy from outside the stored placement is installed without its `membership` file. It supplies batches and a seal, but no vote.

**Cost.** If an unsealed history needs the vote of a replacement that the directory does not know, `fetch` exits with 254, as it did before the search existed.

**Second fix.** A directory that missed a move still counted the old location that it names. The copies themselves know better: a replacement votes only once a majority has stored its start in a crash vector. So the reader now discounts a copy whose placement epoch is lower than another copy's `state` file says, however the copies were collected (`DamagedHistoryTest.copyOfAReplacedRecorderDoesNotCountTowardTheMajority`). The first fix remains for two recorders that were replaced at once, neither of which knows of the other's move.

**Test.** `HistoryFetchTest.unsealedCopyOfAReplacedRecorderDoesNotCountTowardTheMajority`.
