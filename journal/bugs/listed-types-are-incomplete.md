# Three suspicions about unlisted anomalies

**Found by** reading. Each was reproduced, and none gives a wrong verdict.

| Suspicion | Observation | Why the verdict holds |
|---|---|---|
| With `incompatible-order`, the listed types depend on the order of blocks | Of two incompatible reads, one is also G1b. `G1b` is listed only if that read comes first. `not` is `read-committed` in both orders | The first read sets the version order, and `G1b`, `dirty-update` and `lost-update` are looked for in its prefixes. Every model that forbids one of them forbids `incompatible-order`. Options that forbid one but permit dirty reads get `invalid` or `unknown`, never `valid` |
| Cycles of process order hide those of real-time order | One `G-single-item-realtime` cycle is listed after 10 `G-single-item-process` cycles, and not after 500 | A page's search for examples tries at most 64 start nodes for a real-time type. Whatever forbids the hidden type forbids the listed one. A real-time cycle of a more severe class, which does decide a verdict, has a search of its own |
| A corrupt value in an aborted transaction is not reported | A `:fail` that read an element without a writer is valid | The models constrain committed transactions. A client that fails may return anything as its results, so they are ignored, as documented |

So the comment in `RelayFailureTest` is right about the listing, and that test's low `bug-probability` hides no wrong verdict. The run in `test-reliability.md` had another cause.

**Change.** `docs/internals/checker.md` said that ranks affect only the choice of examples. They can also affect which types are listed.

**Test.** `CycleAnomalyTest.manyProcessCyclesDoNotHideARealtimeCycleThatDecidesAVerdict` and `InvarianceTest.verdictsDoNotDependOnRanks`.
