# The space check admitted runs that do not fit

**Found by** an independent reader of the documents (S17).

**How it showed.** A run needed 20 bytes free for each transaction, but one with 20 clusters had been measured at 26. Such a run would end early, as `unknown`.

**Cause.** The constant came from a night with one cluster.

**Fix.** A run with several clusters needs 26 bytes.

**Test.** `PlacementPlannerTest.severalClustersNeedMoreSpaceForEachTransaction`.
