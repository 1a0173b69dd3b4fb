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

The default is 2. On a dedicated machine the p99 acknowledgement is about 4 ms, which is one whole transaction, so 1 leaves no slack. Use 6 with one-core recorders.

## What remains

At the reference store's unlimited rate of about 100,000 a second, `bin/benchmark recording-cost` gave 10.5, 11.8 and 0.1% with lookahead 2 on a dedicated machine. An earlier 1.9 to 4.6% was misleading, because a [lock convoy](worker-threads.md) capped both sides at 40,000. Whether the cost is waiting for acknowledgements or the recorders' fsyncs on the database's disk was not separated.
