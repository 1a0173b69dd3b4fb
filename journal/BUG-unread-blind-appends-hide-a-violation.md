# Unread blind appends hide a violation of snapshot isolation (open)

**Found by** reading the checker's limits, and reproduced by a developer.

**How it showed.** Two transactions form a write skew, and both also append to a key that neither reads and no later read returns. Either order of those appends gives G-single, yet the history is valid under `snapshot-isolation`.

**Cause.** The checker adds only edges that hold in every execution, and the order of the two appends is unknown. Serializable models, and those up to `read-committed`, are exact, because any acyclic graph extends to an order of such appends. In a run with a final sweep, an unread append rules out `valid` unless it follows the sweep. So the defect affects Jepsen files and runs without a sweep.

**Not fixed.** The violation is a case distinction with one cycle for each order, and a proof has one cycle. So the best verdict without a new proof format is `unknown`. Three designs were worked out on paper, and none was built:

| Design | Objection |
|---|---|
| `unknown` whenever a key has two such appends | Nearly every Jepsen file of a correct database has some |
| Order them by rank, search, and reverse an edge on each cycle | Backtracking is exponential at worst. Within a budget, a correct database with many timeouts, whose ranks say little, would be `unknown` |
| For each pair, search for paths that rule out both orders | Sound, but it needs a window to stay linear, and misses violations that involve several pairs |

Only pairs within one strongly connected component of the full graph can matter. An exact search in each such component is the next thing to try. The checker has no pass that computes components.

**Test.** `CycleAnomalyTest.violationUnderEveryOrderOfUnreadAppendsDoesNotPass`, which is expected to fail.
