# `conformance` passed a client that truncates long lists

**Found by** an independent test of the plugins.

**How it showed.** A client returned only the first 10 elements of each list. It passed every check, and a correct Redis was then invalid.

**Cause.** No check read a list of more than 3 elements, or more than one key through a pinned client.

**Fix.** `bulk-read` also reads a list of 1,100 elements, and repeats its reads through each node's pinned client. That costs 55 transactions, and three reads for each such node. A higher limit on a list's length is not found.

**Test.** `ConformanceSuiteTest.failsExactlyTheChecksOfAPlantedDefect`, with `FIRST_ELEMENTS_ONLY` and `PINNED_FIRST_PAGE_ONLY`.
