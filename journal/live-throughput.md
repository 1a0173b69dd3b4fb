# The live checker's rate, and its last second

## Problem

A one-core checker took 9 to 12 minutes to catch up with a night, against a target of 4. One run at 350,000 transactions a second had its verdict after 188 s.
The final check of a night took 2.6 s, against 1 s. Nobody had profiled a live checker on the rotating shapes.

Unless stated, figures are from `bin/benchmark live` and a sampling profiler, on one core of a shared Intel Xeon at 2.1 GHz, with `-XX:MaxRAM=4g`. Equal code differed by up to 30% at
different times, so variants ran at the same time. "Recorded" is a run of the default rotation with 11 million transactions and one rare anomaly.

## Roofline

Four minutes for 360 million allow 667 ns a transaction. A generated transaction has 2.5 operations and, with process order, 3.5 edges.

| Stage | Floor, ns (estimated: 2 ns for each value and pass, 12 for a random cache line) | Before | After |
|---|---|---|---|
| Receive, verify and store 14 bytes | 15 | 60 | The same |
| Decode, convert stamps, pack times, index samples | 45 | 140 | The same |
| Group by key, and process order | 30 | 60 | The same |
| Fetch a key's operations and state | 25 | 45 | The same |
| Rules and edges | 45 | 210 | 110 |
| Archive | 30 | 95 | The same |
| Build pages | 40 | 90 | 85 |
| Search | 10 | 40; 220 when recorded | 40; 130 |

The floors add up to 240 ns. After the rules, no method has more than 5% of the profile.

## Changes

| Finding | Change | Its own gain |
|---|---|---|
| The rules mispredict several branches for each operation | `RegularKeyAnalyzer` splits a key's operations without branches, verifies them together, and only then changes the state | Rules from 207 to 114 ns, in a cold check |
| A pause was eight times the last search, whose work is proportional to the last pause. So pauses grow geometrically once searching takes an eighth of the time, and the backlog is searched at the end | Pages that are built anyway are searched every 2 million transactions, and all pages only when the checker is current | `SearchScheduleTest` has the bound. The run of 188 s was not repeated on a fleet |
| Streams interleave, so every recorded page has a real-time inversion, and each of its rows was a root | Only the inverted ok rows are roots | Search of the recorded run from 220 to 130 ns |
| In a rotation, a shape's live keys retired during the other turns, got predicted edges, and were restored. In a fleet night, archiving idle keys and restoring keys took 17% of the samples | Idle time counts only the transactions of the key's own key space | Not timed alone |
| Idle keys are archived from cold memory | They are prefetched in slices | Not timed alone |
| Table lookups miss the TLB | Huge pages | 5 to 8% of the CPU time |
| The optimizing compiler takes 15 s of the core | `FreqInlineSize=80`, `InlineSmallCode=1000` | The recorded run from 35.6 to 31.6 s of CPU, and 60 million generated transactions from 63 to 57 s |
| With many threads, a step woke all of them for one block, and a search's pause counted only wall time | A step uses about one thread for each block, and the pause counts every thread's time | Not measured on 32 cores |
| With 495,000 live keys, choosing the keys to evict took 11% | It sorts their ranks instead of the states | With the other changes, 58 to 49 s for 20 million |

A current checker announces anomalies as early as before on one core. With N busy threads the pause is up to N times as long, and a checker that is catching up is 2 to 4 million transactions behind what it has read.

## The final check

The recorded run took 2.8 s from the seal to the written report, and now takes 0.5 to 0.6 s.

| Finding | Change | Its own gain |
|---|---|---|
| The optimizing compiler took half of the core, for code that runs once | Its threads get a nice value of 10 when the workload ends | Its samples after the seal fell from 40% to 7% |
| Installing the report reads results.json back, in code that had never run | The warm-up reads it too | About 0.1 s |
| A permitted type without a page of its own is searched in 24 pages, chosen anew whenever the page count changes | The choice is stable, results are cached by footprint, nearby roots share one sort, and a last warm-up runs while the database settles | Examples from 0.46 s to 0.02 s; 0.15 s if dead workers change their pages |
| In a fleet night, three quarters of the final check went to supplementary timelines. Each covered about 6 s around a stall of 0.3 s, on four clocks | They have times only within 200 ms of the uncertain period | Not measured on a night |
| Each poll sorted all control records, and each node's copy of a digest was parsed | Records stay sorted, and equal digests are parsed once | Parsing from 1.1 to 0.4 s with 495,000 live keys |
| With that many keys, the sweep changes every page, and each search during it took 2.5 s | Searches pause for twice their work until the incomplete keys are listed | The listing waited 1.1 s instead of 2.6 s |

## On a dedicated machine

One AMD EPYC core for each checker, six replays at a time, with all files in memory. Old is 0d993df5. Times are seconds, from one run each.

| Replay | Version | Workload, CPU | Digests | Sweep of 10 s, CPU | Incomplete keys | Final check |
|---|---|---|---|---|---|---|
| 120 million at once | Old | 84 | 0.85 | 5.9 | 0.35 | 1.43 |
| | New | 76 | 0.54 | 3.2 | 0.19 | 0.47 |
| 360 million at once, twice | New | 203; 201 | 0.86; 0.88 | 5.4; 5.8 | 0.40; 0.41 | 0.55; 0.63 |
| 52 million from 4,800 workers, at 350,000 a second | Old | 81 | 1.31 | 5.9 | 0.76 | 0.79 |
| | New | 82 | 0.70 | 3.0 | 0.32 | 0.44 |

**Neither fleet figure is reproduced.** The old version would catch up with 360 million in about 4 minutes here, not 9 to 12, and the catch-up gained only a tenth. The last replay has the shape of the run whose verdict took
188 s, and the old version kept up with it. The fleet's slower cores, TLS, a page cache of 4 GiB and six clusters are all missing from the replay. So the growing pauses are a defect that could explain that run, and not its proven cause.

## The default shapes, and a packed cell

The generated history above has one shape, one cluster and perfectly ordered rows, and hid most of a real checker's cost. `bin/benchmark live --shapes` now simulates the workload's own generator, roles, lookahead,
interleaved batches and outages. A cell of 33 clusters and 19,800 workers took 6.0 µs a transaction there and 56 s after the workload, as the fleet's did (4.8 µs, 54 s). A flight recording of a fleet's checker had the same profile.

Its 1.1 million live keys cause most of that. They exceeded the heap for active keys, and each is read on nine nodes. Zipf's tail leaves appends unread for minutes, so the sweep adds edges to every page.

Single runs of 36 million (cell) and 30 million (one cluster, 2,400 workers) on a loaded Xeon core. Shares are of the catch-up's profile.

| Finding | Change | Its own gain |
|---|---|---|
| Evicting and restoring live keys took 12% of the cell's time. On a fleet it also wrote 250 bytes a transaction | Active keys may use a quarter of the heap beyond the budget's share | Under 2% remain. Full collections rose from 6 to 9% |
| Pairing 60,000 open invocations every 32 blocks took 4% | Every 512 blocks | Under 1.5% |
| Eight shards of process order each scanned all processes, and read a clock for each | As many shards as threads, and fewer clock reads | 2.6 to 1.9% |
| The real-time cursor unpacked a row group for each start | It keeps the group's ends | Cell: 5.7 to 2.9% |
| Most pages have a write skew, which six types each searched for | A short search for G2-item settles them | About 3 s of a cold check's 19 s of searching, from its counters |
| The search discards nine of ten edges, each after a branch | `EdgeScanner` selects them without one | **None measured:** 9.5% before, 11.3% after with one cluster, and 4.2 and 3.8% in the cell. The loads dominate |
| Late edges made a catching-up checker search each page three times | It searches a page when it is first built, and again 25 million ranks later | Cell: searches of built pages from 17.5 to 7.4%. One cluster: 102 to 80 s, with the next row |
| Growing lists of queued edges were a quarter of all allocation, and reached the old generation | Reused arrays of 512 edges | Full collections from 8.6 to 6.6% |
| Digests loaded each excluded key three times, in the order of the ranges | One pass for each partition | 3.8 to 2.4 s, and 10.9 s if a warm-up was running |
| Each search during the sweep covered all pages, and so did one after each cluster's listing | One search, once the reads add no more edges | Lists and listing from 29 to 10 s |
| Each listing matched all digests again | A match lasts while its range's sum is unchanged | About 1 s for each further listing, from the profile |
| Each cluster with an incomplete key decoded the whole sweep, which explains a fleet's 54 s of rereads | One pass for all clusters, which skips blocks by their keys | Not timed alone |
| Every update searched the pages that reach the last, partial one | Only after new rows | Final check from 5.25 to 5.0 s, which is within the noise |
| Warm-ups took 12% of a fleet checker that was behind | At most 1% of the time | Not timed |

On one dedicated EPYC core, in three alternating runs, as medians of CPU seconds. Old is b52a22fc, whose replay has no lagging nodes.

| Replay | Version | Workload | Digests | Sweep | Listing | Final check |
|---|---|---|---|---|---|---|
| `standard`, 6 clusters, 4,800 workers, 32 million | Old | 35.6 | 1.1 | 3.0 | 0.2 | 1.7 |
| | New | 32.4 | 0.7 | 2.0 | 0.3 | 1.8 |
| Default shapes, 2,400 workers, 24 million | Old | 41.4 | 2.2 | 2.6 | 0.3 | 2.4 |
| | New | 29.5 | 1.3 | 1.2 | 0.2 | 2.4 |
| The cell, 12 million | Old | 31.1 | 5.6 | 4.8 | 4.1 | 4.9 |
| | New | 23.0 | 1.2 | 3.9 | 2.5 | 4.1 |

The new final check also stores the proofs' key timelines. Both include a pass for the plots, which a real run takes from its log.

**The run of 188 s is still not reproduced on its own build.** Its shape costs 1.1 µs here, and a loaded core takes twice as long, against the 2.9 µs that 350,000 a second allow. The same mechanism does appear in the cell:
a checker that is behind must catch up before it can give digests, and the searches that it postponed follow.

With five uniformly chosen keys for each worker in place of `standard`, and without `random`, the cell has 135,000 live keys. With 24 million transactions on the loaded core, its digests took 0.9 s, the sweep's reads 3.2 s and its last search 2 s, instead of 2.4, 10 and 9 to 13 s.

Rejected by estimate:
- Predicting the edges of every idle key. About one indeterminate append a page is mispredicted, and a `long` transaction makes a page's result depend on the next hundred.
- Keeping a page's result if real time implies each of its new edges. About ten a page are concurrent.

## Counts during the run

A run with 33 clusters showed 83 cycles until its end, and then reported 7. The progress line was the wrong one, by the evidence there is: in the simulated cell, the final count equals the number of lost updates.
The likely cause is the premature retirement above: two unread appends are predicted in rank order, and a wrong guess closes a cycle. The interim totals now omit every cycle through such a writer, and a simulated cell showed
at most 20 for a final 20. A fleet's cell has since shown 8, 7, 8, 9 and 7 after its workload. Its result had 9 pairs, counted exactly, so no cycle was refuted or lost. By the code, a writer stays marked
after a read has confirmed its predicted order, and a page applies the marks only when it is counted again. The cell's two checkers then differ, and the line shows whichever reported last. In a local run with 54 committed firings of
`lost-update`, the live and the cold check both counted the 51 pairs and the 2 longer cycles that a script found in the export. The last firing left its key without an order.

## What remains

- The catch-up of a night needs 0.67 µs a transaction, and takes 1.0 to 1.2 with the JVM's warm-up. With the default shapes, a transaction has 5.6 edges. The profile is flat: rules and archive 18 parts, decoding 12, building 9, searching 12.
- One rebuild and search of every page that the sweep changes: 0.3 µs a transaction on the loaded core. On a 4 GiB machine, those pages come from the disk. A new cycle must pass through one of the few new edges that real time
  does not imply, so a search from those alone would do.
- A recent key's list is recorded and compared once for each node, at 0.8 µs each.
- A dead worker's open invocations get their ranks at the seal, and rebuild the pages around its death. With two dead workers, the final check took 1.9 s instead of 0.5 s, before the supplementary timelines were clipped.

Wrong guess: that supplementary timelines occur only while a run starts, as they did on one machine.
