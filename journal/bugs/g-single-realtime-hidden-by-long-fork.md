# A long fork hid a stale read

**Found by** an independent test of the checker.

**How it showed.** `-c serializable -a G-single-realtime` passed a stale read in a history of five transactions.

**Cause.** The exact search for G-single starts a breadth-first search at each node where the depth-first search for G-nonadjacent closes a cycle, so that search must report a node of every cycle. When a real-time predecessor closed a cycle, it skipped the remaining ones, because the cursor would have returned the same node again.

**Fix.** A reported node leaves the graph, so the cursor moves on. A cycle without a reported node is still whole, and the search closes it. The sets that filtered repeated reports are gone.

**Test.** `CycleAnomalyTest.longForkDoesNotHideAStaleReadOfOneOfItsTransactions`.
