# Counting anomalies, and a verdict for each cluster

## Problem

A report had six examples and no total, for a run that had lost 4,413 appends. Every search stopped at its first cycle, and the rules
for direct anomalies skipped whatever the sample would discard. For the same reason, a clean cluster beside a broken one was `undecided`.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Which cycles | Every pair with a direct edge in each direction, and within 8,192 visits a page, longer cycles that share no transaction with a counted one | All simple cycles: exponential, and one defect counts once for each path around it. Cyclic pages: saturates at one in 16,384 transactions, and has no type. Components: one holds nearly a whole broken history |
| When | Each page after its search, kept until a page that it read changes | At the end: a pass over the night |
| Node and time | A block's nodes and wall times are decoded for its first anomaly, and kept off-heap | For every block: a clean check would pay for it. A list of counted ranks: unbounded |
| Time resolution | Each group doubles its interval until it has 128 non-empty ones, which is independent of the order of additions | One interval for the run: a frequent anomaly would blur a rare one |
| Lost appends | Every committed append that the sweep lacks, once one loss is proven | Only the provable ones: the sweep confirms 8 keys, which had 12 of a run's 254 lost appends |
| `incompatible-order` | Keys | Reads: which of two lists is the version order depends on ranks, and one rollback gives any number |
| A cluster's verdict | Search again without the clusters that have a proof, in the pages that had a cycle, until a search finds nothing | A count of zero: one long cycle exceeds every budget of counting. A search for each cluster: multiplies a clean check's cost |
| A transaction's cluster | From its keys, checked while decoding. A history in which one spans two is one cluster | An option: every caller of the library would have to pass it |

## Correctness

`CountOracleTest` compares each count, with its node and time, with brute force. `ClusterVerdictTest` compares each cluster's verdict
with a check of that cluster alone. A separate script over the export gave the same lost appends, node by node, in ten runs of 30 s:

| Test | Seeds | Lost appends |
|---|---|---|
| `--bug lost-write`, three nodes, partitions of the primary, 500 transactions a second | 71001 to 71005 | 846, 872, 865, 900, 579 |
| `examples/mongodb-weak.yaml`, at a planned 500 a second | 72001 to 72005 | 254, 496, 894, 1,058, 1,245 |

## Cost

A dedicated 32-core machine, old and new alternately, three rounds. The old version is `0c36e30`.

| Command | Old | New |
|---|---|---|
| `bin/benchmark check --transactions 60m --scenario standard --check-options '--memory 8g'`, six checks | 4.4 to 5.7 s; 75 to 92 s of CPU | 4.4 to 5.2 s; 75 to 82 s |
| The same with `--scenario broken-database` | 6.1 to 7.7 s; 114 to 130 s | 9.1 to 9.9 s; 175 to 194 s |
| `bin/benchmark live --transactions 20m --workload-seconds 5 --plant G1c,lost-update,G-single-item`, checker on 4 cores: the verdict | 0.74, 0.70, 1.14 s | 1.07, 1.01, 0.93 s |
| The same with `--isolation broken` instead of `--plant` | 2.75, 3.72, 2.41 s | 8.11, 5.37, 7.06 s |

**The target, at most 1 s more for a night in which most transactions are in cycles, is missed**, already at 20 million. No night was measured.

The design assumed that few pages change after the workload. In the broken database, where 9 of 10 transactions add a pair with a real-time
edge, a replay of 3 million showed that all 184 pages change between the end of the workload and the seal, by about 2,000 edges each. Each is then counted again in full.

The first version also counted after each search of the sweep. That took 15 to 17 s of CPU in the sweep instead of 5 to 6 s, and up to 6 s for the list of
incomplete keys. Counting now pauses from the end of the workload until the seal, which removed both.

## Making a page's count cheaper

A Java Flight Recorder profile of the live checker after the seal (20 million, `--isolation broken`, 4 cores of the dedicated machine) had 1,533 samples:
1,053 in `PairCounter`, 184 in `LongCycleCounter`, 83 in the proofs, and none in the search, which had kept up with the sweep.
Most of the pairs' time went to rows of other pages, because a stale reader is often many pages after the writer that it missed.

| Change | Result |
|---|---|
| Unpack the page's offsets and times, and sort the sources in the page by counting | `PairCounter`: 1,053 to 758 samples. Replaced: sources in other pages kept the slow path |
| Unpack only the times. Decide the order with another page from its least and greatest times, sort all sources by radix, and prefetch their edges in batches | `PairCounter`: 1,053 to 573 samples |
| Reuse the sorted real-time sources for all cycles from one root | `LongCycleCounter`: 184 to 86 samples |

Each figure is from one profile. With the last two changes, counting takes 2.1 s instead of 3.7 s. Both together, against `6e4c6ee`, in three alternating rounds. The counts of the 20 million are identical.

| Command | Before | After |
|---|---|---|
| `bin/benchmark live --transactions 20m --workload-seconds 5 --isolation broken --launcher 'taskset -c 0-3 bin/isoproof'`: the verdict | 6.81, 5.42, 5.38 s; 24.9, 20.0, 20.0 s of CPU | 4.04, 4.00, 5.09 s; 14.4, 14.6, 18.6 s |
| `bin/benchmark check --transactions 60m --scenario broken-database --check-options '--memory 8g'` | 11.26, 8.47, 8.49 s | 8.69, 8.43, 8.87 s: no gain |

The cold check of 360 million takes 27.9 s (27.2 to 30.7), against 19.2 s on `052ded1`, which also predates [other slowdowns](cost-of-fixes.md).

**The target is still missed.** A night has 22,000 pages, so 1 s on 4 cores allows 0.18 ms for each, or 90 ns for each changed edge.

## A real broken database

The generator's broken database changes every page in the sweep, because its retirement reads are stale and its commits are out of rank order. The reference store with `stale-read` at 0.5 does not.
In a run of 2.5 million transactions under `strong-snapshot-isolation`, 1.7 million pairs were counted, and the seal, the final check and the report took 0.65 s on five shared cores.

Where every page does change, a count takes 10 ms a page on one core, or 220 s for a night. Touching each of its 44 million changed edges once takes 0.5 s, so no exact method meets
the target there. Taking in that sweep costs about twice as much as the count.

## Rare cycles in a long history

A night counted 1 cycle where 7 were expected, so the count was compared with known numbers.

| History | Planted | Counted |
|---|---|---|
| 360 million, `standard`, cold | 100 pairs, 50 of them lost updates | 100 and 50 |
| 30 million, default shapes, live and cold | 100 firings of the reference store's `lost-update` | 96 cycles, and 3 keys with an `incompatible-order`, which give no edges |
| 1 million, default shapes, `strong-snapshot-isolation` | 10 | 9, and now 10 |

No pair was missed. The last row's missing cycle had 14 transactions. Its shortest form had a real-time edge, and no proof confirmed that type, so it was dropped. A page with few pairs is now searched without order edges first, and with
eight times the budget.

Counting no longer pauses until the seal. It follows the sweep's search, which now waits until the reads add no more edges, so a night counts while it records digests.

## What remains

- Counting only the pairs whose edges have changed. A page's build knows them, but the old kinds of a pair need the number of copies of each
  edge, a retimed page needs a full count, and the search for longer cycles would still run again. At several cache misses for each changed edge, that alone is unlikely to meet the target.
- Reporting the verdict before the counts of cycles, on which it does not depend.
- The cold check under snapshot isolation has not been profiled.
- Lost appends in blocks that had no earlier anomaly each cost a decoding of that block's nodes after the seal.
