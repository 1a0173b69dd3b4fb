# A cell's verdict on one core

## Problem

A cell of 12,750 workers should have its verdict 20 s after its last transaction. Four cells that ran for 150 s, or about 14 million transactions, took 34 to 69 s, and their one-core checkers were 99% busy. A six-minute cell has 46 million.

The simulated cell of `bin/benchmark live` hid the two largest costs, because its clocks have no stalls and no record outdates its digests. They come from flight recordings of two real cells' checkers: 38 clusters of five nodes, and machines lost near the end. Figures are seconds of samples after the workload.

| Work | Cell 1, 69 s | Cell 2, 37 s | Grows with | Floor (estimated) |
|---|---|---|---|---|
| Supplementary timelines: finding, loading and searching them | 8.6 | 8.9 | The history | 0 for the outcome of a model without real-time order |
| Resolving digests | 16.6 | 2.4 | Queries, nodes and the history | 0.1: one cache miss for each of 750,000 excluded keys |
| Rebuilding and searching the pages that the sweep changed | 5.0 | 3.4 | The history | 0.2: 73 million edges at 2.5 ns |
| Listing the incomplete keys | 6.4 | 0.9 | Queries | 0.1 |
| Analyzing the sweep's lists | 4.4 | 3.5 | Live keys and nodes | 0.4: 3.8 million lists at 100 ns |
| Computing digests, and archiving complete keys | 3.6 | 2.6 | Live keys | 0.3 |
| The report, with the timelines for `explain` | 0.9 | 0.4 | Nothing | 0.1 |

The JVM of cell 1 also paused twice for a full collection, for 1.5 and 1.2 s.

## The other models

The cells tested snapshot isolation. They searched in real-time order only to say that the history also satisfies `strong-snapshot-isolation`. On overloaded machines clock samples are often late, and the search on supplementary timelines took as long as one of all pages.

| Option | Outcome |
|---|---|
| Omit supplementary timelines for the models that were not requested | Rejected: their verdict could then be `true` where a check of that model alone is invalid |
| Load and search them during the run | Not built: their windows depend on the final timeline, and the sweep outdates every page's search |
| Prove a page acyclic with timestamps | Built and dropped, see below |
| **`all-models: false` in the test file** | Chosen. The outcome is the same, and `isoproof check RUN --all-models` gives the other verdicts later. The default stays `true` |

## Changes

Own gains are from one profile each of the simulated cell, on a loaded Xeon core, so they are only hints.

| Finding | Change | Its own gain |
|---|---|---|
| The search in real-time order visits nearly every row | `all-models: false` | The search after the sweep from 5.7 to 0.65 s. No supplementary timelines |
| Each query resolved each outdated digest again, for each node | Once for each digest. A match lasts while its range's sum is unchanged | Not timed: no replay has such digests. The repeated sums were 3.6 s in cell 1 |
| A late append to an old key made the checker read the history from that key's first use | The earlier list is predicted: the prefix whose writers precede the digest. The digest's sum confirms it, and the history is read only if it does not | Not timed; 7.3 s in cell 1. `DigestTest` counts the blocks |
| Finding the later keys decoded the sweep's lists | It decodes the key dictionaries | Not timed; 2.8 s in cell 1 |
| The listing created an object for each read of 1,000-key transactions | It reads columns | Not timed; 2.6 s in cell 1 |
| The checker requested full collections after the workload | It leaves them to the JVM | One pause of 1.2 s in cell 1 |
| Each Zstandard plane got a new context, whose creation executes CPUID | A pool of contexts, also for the recorders' compression | 0.65 s of the replay's 90 s, and 0.4 s of that after the workload |
| One uncertain stream made the coverage examine all rows of its block, and each supplementary time was clipped by a binary search | Only that stream's rows, and the previous row's window first | Not timed: no replay has supplementary timelines. They were 3.0 and 2.6 s in the two cells |

The replay is `bin/benchmark live --shapes default --transactions 46m --clusters 21 --streams 21 --workers 12600 --rate 130000 --lost-updates 10 --sweep-seconds 3`, with the checker on one core and `-XX:MaxRAM=4g`. Old and new were not timed alternately on a dedicated machine. In single runs on the loaded core, in CPU seconds:

| Version | Digests | Sweep | Listing | Verdict | Sum |
|---|---|---|---|---|---|
| a1447458, `strong-snapshot-isolation` | 1.4 | 3.0 | 3.0 | 8.1 | 15.5 |
| 421140c9, with `--set all-models=false --set consistency-models=snapshot-isolation` | 1.6 | 2.5 | 2.5 | 4.0 | 10.6 |

Both verdicts include about 1.5 s for the plots, which a real run takes from its log.

## Timestamps instead of the search

Give each start and commit the greatest start among its ancestors by stored edges. If those edges are acyclic and no commit's timestamp exceeds its transaction's end, no cycle has a real-time edge, and none of those edges is enumerated. The prototype ran for each page whose search needed more than 2,048 visits, on unpacked columns and without a branch for each edge. A failure fell back to the search.

| Cold check of 30 million, default shapes, all models | Search, CPU s | Inference in the same run |
|---|---|---|
| Depth-first search | 8.5 | 18.2 |
| Timestamps | 7.8 | 15.4 |
| Also without the test for earlier indeterminate sources, which is unsound, and after 512 visits | 7.0 | 18.3 |

The first two had the same result. The estimate was 30 ns a transaction, and it took 170. It scanned 11 edges a transaction, because a fifth of the visits are repeated after a later predecessor, and an edge took 8 ns instead of 2. A gain of at most a fifth of the search does not pay for a second algorithm.

## A night's final check

It had risen from 1.5 to 4.1 s, and the timelines for `explain` were suspected. They scan at most 5 million transactions however long the run is. They took 0.44 s for the proofs of cell 1, and under 0.1 s for one anomaly in a replay of 30 million. So they do not explain the rise. Supplementary timelines are the likely cause, as in [an earlier night](live-throughput.md#the-final-check), but no night was profiled.

## The cold check of a rotation

Simulated runs of 30 million with 1,600 workers, all models, one thread. Figures are nanoseconds a transaction, from one profile each on the loaded core.

| Stage | `standard` | Default shapes |
|---|---|---|
| Reads; dependencies a transaction | 1.1; 2.7 | 2.9; 5.6 |
| Decode and group | 136 | 153 |
| Rules and archive | 244 | 317 |
| Build pages | 57 | 144 |
| Search | 125 | 284 |
| **Total** | **577** | **924** |

The rotation costs 1.6 times as much for 2.1 times the dependencies, so it has no cost of its own to remove. 7 s on 32 cores allow about 350 ns, after 2.3 s for the start and the end. **That target is missed.** The largest difference is the search, which the timestamps above failed to remove.

## Counting

`bin/benchmark live --transactions 10m --isolation broken` on the loaded core: counting about 6 million cycles again took 7.0 s after the workload, or 0.7 µs a transaction. 84% of that is pairs, in four parts of similar size. **The target of 1 s is still missed**, for [the same reason](anomaly-counts.md#a-real-broken-database), and nothing was changed.

## What remains

- With the default `all-models: true`, or a model with real-time order, supplementary timelines still grow with an overloaded run. Each clock decodes the blocks' stamps again, and the search is repeated on all of them.
- The sweep's lists, the digests and one rebuild of the changed pages. Their profile is flat.
- The simulated cell needs stalled clocks and late appends, so that a benchmark covers the changes that were not timed.
