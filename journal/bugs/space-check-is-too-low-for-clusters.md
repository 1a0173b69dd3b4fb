# The space check admitted runs that do not fit

**Found by** an independent review of the documents.

**How it showed.** A run needed 20 bytes free for each transaction, but one with 20 clusters had been measured at 26, and one with 8 to 12 micro-operations at 34. Such a run would end early, as `unknown`.

**Cause.** The constant came from a night with one cluster.

**Fix.** A run with several clusters needs 26 bytes, and each micro-operation beyond a mean of 2.5 adds 2.

**Test.** `PlacementPlannerTest.severalClustersOrLongerTransactionsNeedMoreSpace`.
