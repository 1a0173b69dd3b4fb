# Unread blind appends hid a violation of snapshot isolation

**Found by** reading the checker's limits, and then reproduced.

**How it showed.** Two transactions form a write skew, and both also append to a key that neither reads and no later read returns. Either order of those appends gives G-single, yet the history was valid under `snapshot-isolation`.

**Cause.** The checker adds only edges that hold in every execution, and the order of the two appends is unknown. Serializable models, and those up to `read-committed`, are exact, because any acyclic graph extends to an order of such appends. In a run with a final sweep, an unread append rules out `valid` unless it follows the sweep. So the defect affects Jepsen files and runs without a sweep.

**Fix.** The violation is a case distinction with one cycle for each order, and a proof has one cycle. So the best verdict without a new proof format is `unknown`. A history without a sweep is now valid only if `AppendOrderSearch` finds a witness: a schedule of all starts and commits that follows every edge, in which no two unread appenders of a key overlap. Only transactions on a cycle matter. It schedules them in rank order, decides a pair only where it would overlap, and on a cycle reverses the latest decision that the cycle depends on. If none is left, every order violates the model. For G-single, the schedule ignores rw edges, and each reader is checked for a path from a writer that it missed. Backtracking has a linear budget, whose end gives `unknown`.

An earlier fix tried only pairs, within 1,024 edges. It missed three appends and pairs with many edges, and was slow on histories with many write skews.

**Cost.** One more search for G2. If that finds a cycle, a visit of every key and a pass in one thread over the transactions near cycles, with 16 bytes off-heap for each. 30,000 transactions with many write skews and up to eight blind appends each took 2.1 s of CPU, against 21.9 s with the search of pairs, in one run each.

Generated correct histories of snapshot isolation were all valid, with 100,000 transactions, concurrency from 3 to 5,000, late replies and timeouts. Those with long forks are harder under `consistent-view`: with concurrency 100 and two sites, 100,000 transactions took 14 s instead of 4 s, and 50,000 with ten hot keys took 41 s.

**Remaining limit.** Under `consistent-view`, a correct history with long forks and many unread appends can exceed the budget, and is then `unknown`, although it was valid. An independent test showed that for the concatenated logs of 30 clients, whose ranks say nothing about the commit order (`concatenatedLogsOfADatabaseWithLongForksExceedTheSearchBudget`). Reversing the cycle with the fewest decisions helped. Following rw edges where possible made the search worse, and committing ready readers early did not help.

**An exact decision is NP-complete.** Snapshot isolation holds if the start and commit events have an acyclic order. Two transactions that append to one key must not overlap, so such a pair is a choice between two edges, each from one's commit to the other's start. A read that misses an append is an edge from the reader's start to the writer's commit. So one fresh key links any choice to any other, and the history is valid if one choice of each pair can be taken without a cycle of links. That encodes SAT:

- Each occurrence of a literal is a pair, whose choices are *true* and *false*.
- The *false* choices of each clause are linked in a cycle, so one of its literals must be true.
- The *true* choices of complementary literals are linked in both directions, so at most one is taken.

The history has quadratic size, and is valid exactly if the formula is satisfiable. For one satisfiable and one unsatisfiable formula of 8 literals, each of the 256 orders was revealed by a final read and checked: the valid ones were exactly the predicted 16 and 0.

Unless P = NP, every checker therefore passes some such violations, gives `unknown` for some correct histories, or takes more than polynomial time. This one gives `unknown`. A final read of every key avoids the problem.

**Test.** `CycleAnomalyTest.violationUnderEveryOrderOfThreeUnreadAppendsDoesNotPass`. `UnreadAppendOracleTest` requires the verdict of a brute-force search for each affected model and type, `valid` for correct databases, and `unknown` for a formula that exceeds the budget.
