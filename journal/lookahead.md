# Lookahead against waiting for each invocation

## Problem

An invocation must be on a majority of disks before it runs. An acknowledgement takes about 1.5 ms, and a transaction on the reference store about 4 ms. Recording invocations ahead hides the wait, but a crash leaves them indeterminate, and their keys are chosen earlier, which might reduce contention.

## Measurements

```sh
bin/isoproof run --workers 200 --duration 26s --set workload.lookahead=N \
  --set 'faults={schedule: [{at: 22s, duration: 1s, kind: crash, role: worker, target: w1}]}'
```

Three nodes, no rate limit, three alternating rounds; all twelve runs were valid. The crash kills 100 workers. Rates are medians of seconds 13 to 22.

The 32-core machine was shared, at load averages of 49 to 138, so the store's median latency moved between 3.5 and 9.5 ms and the raw rates mostly show that. Utilization removes it: rate × median latency ÷ workers, or roughly the share of a worker's time that is spent in the database.

| Lookahead | Transactions a second | Utilization, % | Contention, % | Aborts, % | Indeterminate | Of those, seen committed |
|---|---|---|---|---|---|---|
| 0 | 28,900 / 15,200 / 12,100 | 56 / 60 / 57 | 13.2 / 13.1 / 13.0 | 17.0 to 17.3 | 100 / 100 / 100 | 50 to 61 |
| 1 | 52,500 / 18,700 / 23,700 | 91 / 86 / 86 | 15.1 / 13.9 / 13.8 | 18.4 to 19.2 | 200 / 200 / 200 | 34 to 58 |
| 2 | 42,500 / 36,700 / 45,100 | 92 / 87 / 84 | 14.7 / 14.4 / 14.5 | 18.8 to 19.0 | 300 / 300 / 300 | 52 to 62 |
| 6 | 30,900 / 17,400 / 20,700 | 85 / 83 / 92 | 14.0 / 13.4 / 13.5 | 18.1 to 18.6 | 699 / 700 / 700 | 49 to 61 |

- Waiting for each invocation costs about a third of the rate. These runs cannot tell 1, 2 and 6 apart.
- The guess about contention was mostly wrong. It is lowest without lookahead, because fewer transactions are in the database at once. At 6 it is about one point below that at 2.
- A crash leaves lookahead + 1 indeterminate transactions for each worker. The extra ones never ran, so no read sees them and the checker leaves them out.

A process also sends a batch every `lookahead` milliseconds. With four processes at 42,000 a second and five one-core recorder VMs, lookahead 2 left the recorder machines 0 to 24% idle, and lookahead 6 left four of the five 13 to 40% idle. Those were single, noisy runs during JIT warm-up.

## Decision

The default is 2. On a dedicated machine the p99 acknowledgement is about 4 ms, which is one whole transaction, so 1 leaves no slack. Use 6 or more with one-core recorders.

## Recording's share of the unlimited rate

`bin/benchmark recording-cost` first gave 0.1, 10.5 and 11.8%, from three pairs of 6 s in a fixed order. The store's own rate varies by about 6% from second to second, and rises for the first 40 s, so that method could not resolve 5%. An even earlier 1.9 to 4.6% was misleading, because a [lock convoy](worker-threads.md) capped both sides at 40,000. The benchmark now runs many one-second pairs in random order, and reports two standard errors.

A dedicated 32-core machine, with nine nodes and three recorders on one disk, at about 100,000 a second:

| Batch timers | Lookahead | Pairs | Cost, % |
|---|---|---|---|
| Independent | 2 | 11 | 13.2 ± 4.3 |
| Independent | 4 | 11 | 8.9 ± 6.3 |
| Independent | 8 | 11 | 10.2 ± 6.2 |
| Independent; recorders on tmpfs | 2 | 12 | 4.1 ± 5.1 |
| Aligned | 2 | 16 | 11.0 ± 4.0 |
| Aligned | 6 | 16 | 8.3 ± 3.9 |
| Aligned; busy host | 2 | 28 | 15.4 ± 8.8 |
| Aligned; busy host | 12 | 28 | 4.7 ± 6.1 |

The last two rows are one run, in which the VM waited 277 s for its host's cores and the store averaged 80,000 a second. By then the store reported conflicts without replication. That run suggests that 12 meets the target of 5%, but does not show it.

**Wrong guess:** that workers wait for acknowledgements. Counters showed that they wait for 0.7 to 1.2% of their time at lookahead 2, even on a loaded machine, and at 6 or 12 only for their first transaction. An adaptive lookahead, which would grow when workers wait, was therefore not built. The live checker is not part of this benchmark.

Most of the cost is on the disk. The recorders' fsyncs queue with those that the store's commits wait for. So the remedy is fewer fsyncs:

- The processes of one machine now send at the same multiples of its monotonic clock, so that their batches can share an fsync. Alone, this gain is within the noise.
- A process sent about 400 batches a second at lookahead 2, 165 at 6, and 90 at 12.

## Costs of a lookahead of 12

The command above with 400 workers, `--rate 51000` and 25 s, in three alternating rounds on the shared machine. All six runs were valid.

| Lookahead | Contention, % | Aborts, % | Indeterminate after 100 workers crash | Bytes a transaction |
|---|---|---|---|---|
| 2 | 14.5 / 13.9 / 14.5 | 18.7 to 19.6 | 300 | 13.0 to 13.3 |
| 12 | 14.3 / 14.2 / 14.0 | 17.9 to 18.3 | 1,300 | 14.0 to 14.1 |

`examples/nightly.yaml` uses 12. The default stays 2: a slower database needs no more, and with few keys or slow workers, keys chosen twelve transactions ahead may have retired before they are used.
