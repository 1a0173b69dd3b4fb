# Replicas that had lost old keys passed `convergence`

**Found by** an independent test of the sweep.

**How it showed.** Two of three replicas permanently lacked 1,100 committed appends of 500 old keys, and the run exited with 0.

**Cause.** Each older key was read on one node. `sweep-all-nodes` read more, but was off by default because it recorded every list of every node.

**Fix.** Every node reads every range by default, and records a digest where its lists match. One task reads a range on all nodes, so a digest is sent once. The checker compares equal digests once. `sweep-all-nodes: true` now uses digests too, and `false` keeps the sample. A stored run has its setting in its log, so it keeps its verdict.

**Cost.** For a night's keys on nine nodes, `bin/benchmark sweep --nodes 9` took 36.9, 25.0 and 26.2 s, against 7.0, 6.6 and 7.0 s with `--one-node`. The slowest run had a busy host. A recorder's peak grew from about 6.6 to 8.4 MB. The first measurement [found a bug in the reader](control-records-out-of-order.md). A whole night, with its checker, was not measured.

**Test.** `SweepEvidenceScenarioTest.replicaThatLacksAnOlderKeyFailsUnlessTheTestReadsThoseOnOneNode`, which also counts the digests, and `TestFileParserTest.emptyFileGivesTheDefaults`.
