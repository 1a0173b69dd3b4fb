# Unread blind appends hide a violation of snapshot isolation (partly fixed)

**Found by** reading the checker's limits, and reproduced by a developer.

**How it showed.** Two transactions form a write skew, and both also append to a key that neither reads and no later read returns. Either order of those appends gives G-single, yet the history is valid under `snapshot-isolation`.

**Cause.** The checker adds only edges that hold in every execution, and the order of the two appends is unknown. Serializable models, and those up to `read-committed`, are exact, because any acyclic graph extends to an order of such appends. In a run with a final sweep, an unread append rules out `valid` unless it follows the sweep. So the defect affects Jepsen files and runs without a sweep.

**Partial fix.** The violation is a case distinction with one cycle for each order, and a proof has one cycle. So the best verdict without a new proof format is `unknown`. In a history without a sweep, `AppendOrderSearch` looks for two appenders of one key that each have a path to the other. That never rejects a correct history. It reads at most 1,024 edges for each path, down to 64 ranks below the first appender, and follows no real-time edge. The two paths form a cycle, so only appenders on short cycles are tried. That costs one more search for G2, and a visit of every key if it finds any. The first version searched from every appender, which an independent tester of the fix measured as 5 to over 25 times the time of the check. A correct history with many write skews and many unread appends still has that cost: 24 s of CPU instead of 1.2 s for 30,000 transactions with up to eight blind appends each, in one run.

Two other designs were not built:

| Design | Objection |
|---|---|
| `unknown` whenever a key has two such appends | Nearly every Jepsen file of a correct database has some |
| Order them by rank, search, and reverse an edge on each cycle | Backtracking is exponential at worst. Within a budget, a correct database with many timeouts, whose ranks say little, would be `unknown` |

**An exact decision is NP-complete.** Snapshot isolation holds if the start and commit events have an acyclic order. Two transactions that append to one key must not overlap, so such a pair is a choice between two edges, each from one's commit to the other's start. A read that misses an append is an edge from the reader's start to the writer's commit. So one fresh key links any choice to any other, and the history is valid if one choice of each pair can be taken without a cycle of links. That encodes SAT:

- Each occurrence of a literal is a pair, whose choices are *true* and *false*.
- The *false* choices of each clause are linked in a cycle, so one of its literals must be true.
- The *true* choices of complementary literals are linked in both directions, so at most one is taken.

The history has quadratic size, and is valid exactly if the formula is satisfiable. For one satisfiable and one unsatisfiable formula of 8 literals, each of the 256 orders was revealed by a final read and checked: the valid ones were exactly the predicted 16 and 0. Without that read, both histories pass.

Unless P = NP, every checker therefore passes some such violations, gives `unknown` for some correct histories, or takes more than polynomial time. Searching each strongly connected component separately does not help, because the reduction needs only one. A final read of every key avoids the problem.

**Test.** `CycleAnomalyTest.violationUnderEveryOrderOfUnreadAppendsDoesNotPass` and `UnreadAppendOracleTest`. `CycleAnomalyTest.violationUnderEveryOrderOfThreeUnreadAppendsDoesNotPass`, which involves several pairs, is expected to fail.
