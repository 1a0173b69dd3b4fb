# Replicas that had lost old keys passed `convergence`

**Found by** an independent tester of the sweep.

**How it showed.** Two of three replicas permanently lacked 1,100 committed appends of 500 old keys, and the run exited with 0.

**Cause.** Each older key was read on one node. `sweep-all-nodes` read more, but was off by default because it recorded every list of every node.

**Fix.** Every node reads every range by default, and records a digest where its lists match. One task reads a range on all nodes, so a digest is sent once. The checker compares equal digests once. `sweep-all-nodes: true` now uses digests too, and `false` keeps the sample. A stored run has its setting in its log, so it keeps its verdict.

**Test.** `SweepEvidenceScenarioTest.replicaThatLacksAnOlderKeyFailsUnlessTheTestReadsThoseOnOneNode`, which also counts the digests, and `TestFileParserTest.emptyFileGivesTheDefaults`.
