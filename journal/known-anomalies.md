# Known anomalies

## Problem

A team that knew of one anomaly had a red night every night. The only way out was a weaker model, which also hid a planted new bug.
Filtering the result is no fix: every search stops at its first examples, and the known bug supplies them all.

## Decisions

Options marked "tried" were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| `edge-kinds` | The kinds that a cycle must have, among any others | The exact set: one bug has up to 8 sets for each type, and the rare ones would fail later nights. The kinds that it may have: the side effects of a lost update, `[rw, wr, ww]`, would then cover read skew |
| `type` | Exact | With the types that it includes: a known long fork would cover G1c |
| Finding the other cycles | The existing depth-first search names a vertex on every cycle. Breadth-first searches from it remove one edge of each cycle, until none is left | Restarting the search after each removal: quadratic. Deciding exactly whether an uncovered simple cycle exists: NP-hard, as two disjoint paths |
| What a removed edge may hide | One search for each largest subgraph that a set of declarations can occur in. In the graph without ww edges, `[rw, ww]` removes nothing | One search: a G1c or a read skew through the removed edge would pass |
| The edge to remove | The ww edge, or the rw edge if the cycle has an order edge. It is most likely the defect, so its side effects go with it | The edge into the cycle's owner, which is cheaper to find |
| State | Each page has its own removed edges, so its result is kept as a count is, and a live check does the work during the run | One set for the history: 8 bytes for each cycle, and nothing to reuse |
| Who decides | The checker only counts, and ensures that each uncovered cycle or proof has a count. The outcome compares counts with declarations | The checker: it knows no faults |
| The rate | For each committed transaction, in each cluster | For each second: it changes with the machine. For the run: cells would have to wait for each other |
| Announcements | None for a covered proof, so fail-fast and the fallback without a report need no change | A flag in each announcement |
| Lost writes | After a confirmed loss the sweep rereads the other pages, and counts what every node lacks | Ending the sweep: the nodes were `not-checked` |

## Correctness

`KnownAnomalyOracleTest` lists every simple cycle of a small history, and declares most of them. If the check reports no uncovered cycle, there must be no uncovered pair, and each
uncovered longer cycle must share an edge with a covered one that is more severe and whose declared kinds it has. Where that covered cycle has parallel edges, only the shared edge is required. 40,000 seeds passed.
It fails without the second search, and with only the widest subgraph. It passes if only one cycle is removed for each vertex, so `KnownAnomalyCheckTest` has that case.

| Test, at 2,000 transactions a second | Seeds | Exit codes |
|---|---|---|
| `examples/known-anomalies.yaml`: `lost-update` at 0.1 | 91001 to 91005 | 0, 2, 0, 0, 0 |
| With `read-skew` at 0.001 | 92001 to 92003 | 1, 1, 1 |
| With `dirty-read` at 0.001 | 93001 to 93003 | 1, 1, 1 |
| MariaDB 10.11 with the five declarations that one run suggested, and then with a sixth | random | 1, for 3 cycles of `G-nonadjacent`; then 0 |
| PostgreSQL 18 on replicas, with its long fork declared, at 3,000 a second | random | 0, with 8 forks |
| `--bug lost-write` under strong snapshot isolation with `fault: partition` and every cycle type, at 500 a second | random | 0, with 485 lost appends and 10 types of cycle |

In 91002 the overloaded machine skipped the partitions, so the run tested too little. 91004 had no faults. Only 91004 and 91005 ran after the two changes under Cost.

## Cost

A check without declarations tests one null reference for each edge that it follows. That was not timed.

The history has 2 million transactions of 800 workers, a fifth of them with stale snapshots: 32,476 pairs and 7,211 longer cycles under `strong-snapshot-isolation`. Times are CPU seconds of a cold check with 4 threads, on an overloaded shared machine.

| Version | Result |
|---|---|
| No declarations | 2.6, 2.6 s |
| Pairs removed only in the searched page, and breadth-first searches that skip finished nodes (tried) | 102 s, and over budget |
| Pairs removed in each page that a search enters | 11.9, 12.0 s, with six declarations |

The wrong guess was that a search stays near its page. A stale reader follows the writer that it missed, so the pairs of later pages led each search through the rest of the history.
Skipping finished nodes was not timed by itself.

## Giving up

The generator's `--isolation broken` has one huge component of long cycles. Each page and each group had its own budget, so 2 million transactions spent all of them in turn. Scanning other pages for their pairs, and
testing the real-time order within a long walk, cost no budget. A live check repeated the work in each update. Both are now counted, and a live check that exceeds the total waits for the end of the history.

| History under `strong-snapshot-isolation` | Visits for each transaction |
|---|---|
| A run of `examples/known-anomalies.yaml` | 1 |
| 1 million, with 0.01% of the snapshots 300,000 transactions old | 13, with a page's scan counted 16 times as high as now |
| 300,000, with a fifth of the snapshots 4,000 transactions old | About 100, of which 60 in the searches of single pages. The result is complete |

| Limit for the whole history, beyond 34 million visits | Result |
|---|---|
| 16 visits for each transaction (tried) | Too close to the second row |
| 128, and an eighth of the pages over their budgets (tried) | The broken history was still in its page searches after 284 s of CPU |
| 128, of which 16 in incomplete page searches | It is `unknown` after 248 s of CPU, with the 56 proofs that the plain check has after 30 s. The machine was overloaded |

The price is that a history like the third row should be `unknown` from about 750,000 transactions.

## Left open

- A history of 360 million transactions that exceeds the budget would still use hours of CPU, so `timeouts.check` ends it first. That was not run.
- Without declarations, a budget limits the count of long cycles: 44 instead of 7,211 above, and 14 instead of 65 in two runs of MariaDB. A suggested `max-rate` can therefore be too low once.
- An uncovered cycle can contain a covered one. It then fails the run with a count but no proof of its own, because proofs are minimal.
- A run's declarations cannot be replaced in a later check, because its log has announced the anomalies that were new then.
