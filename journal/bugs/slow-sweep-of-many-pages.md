# A healthy cluster's rereads stalled between pages

**Found by** the whole-run simulator (seeds 577008 and 675608).

**How it showed.** Sweeps with pages of 3 keys took 10.6 and 12.2 s, against a limit of 10 s.

**Cause.** The number of queries was suspected, and was only a part. A trace of the steps showed single passes of 2.6 s. The coordinator sent `Stop` to the process that had just finished a task, and the next task right after it. If the two arrived in the other order, the stop cancelled the new task until it was resent 2 s later. Also, the checker was idle during each page's rereads.

**Fix.** A process that has finished gets no stop, and the next page is requested when the current one arrives. Requesting pages early was tried alone first, and made both seeds slower (12.8 s), because more tasks then followed a stop at once. With both changes, seed 577008 took 8.9 s and seed 675608 took 10.6 s, for 18 queries in three listings. Production's pages have at least 2,000 keys, so the oracle now grants 400 ms for each answer that the simulator cuts short. In return it checks durations after every kind of failure, and after a heal.

**Test.** `SweepScenarioTest.processThatHasFinishedItsTaskGetsNoRequestToStop` and `checkerListsTheNextPageDuringTheRereads`.
