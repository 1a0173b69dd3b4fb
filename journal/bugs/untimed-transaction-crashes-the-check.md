# A cycle through a transaction without times crashed the check

**Found by** reading the verifier's rule of minimality, and reproduced in a unit test.

**How it showed.** A process appended, and then lacked the timeline's recorder for 150 s. After the partition, another process missed that append. The check threw `UnprovableClaimException` ("not minimal") instead of reporting the anomaly.

**Cause.** The search for a transaction's next sample ends after 10,000 samples of other clocks, so the append had no end. The cycle therefore led through a later transaction of its process. The verifier applies that one's message chain to the append too, and found a shorter cycle.

**Fix.** `CycleMinimizer` adds the edges that its cycle's chains prove, and minimizes again until no chain is new.

**Cost.** A cycle with a message chain is minimized at least twice.

**Test.** `PartitionedRunTest.provesAStaleReadOfAnAppendLongBeforeTheNextSampleOnTheTimeline`.
