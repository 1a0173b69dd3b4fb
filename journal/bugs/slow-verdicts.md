# Two slow verdicts

**Found by** measurements. Neither is changed.

## Concatenated files with `--clock-skew`

One such file with 20% timeouts took over 240 s under `--memory 512m`, which looked like a blow-up. A correct history of four hosts, with 20% timeouts and `--clock-skew 5ms`, gives under that limit, in one run each on a loaded machine:

| Transactions | Order of lines | CPU time | For each transaction | Verdict |
|---|---|---|---|---|
| 1 million | By time | 5 s | 5 µs | `valid` |
| 1 million | Host after host | 17 s | 17 µs | `valid` |
| 4 million | Host after host | 65 s | 16 µs | `valid` |
| 16 million | Host after host | 419 s | 26 µs | `valid` |

The slowness is reproduced, but it is far from quadratic, and the verdict comes. By reading, ranks are then far from time order, so every page uses up its budget before its group is searched. The budgets are proportional to the pages, and that limit allows one thread. Sorting the lines by `:time` avoids the cost.

## Above the checker's rate (open)

`time-to-verdict.md` has a fleet run in which 114 s of rereads and checking are unexplained. `bin/benchmark live`, with the checker on one core, did not reproduce it:

| Transactions | Replayed in | Digests | Incomplete keys | Verdict |
|---|---|---|---|---|
| 8 million | 40 s | 0.6 s | 0.9 s | 1.5 s |
| 8 million | 1 s | 0.8 s | 0.9 s | 2.3 s |
| 24 million | 1 s | 0.8 s | 0.7 s | 2.1 s |

So a backlog alone leaves the later steps as fast as before. The replay has no real nodes and no rereads, so it does not rule the delay out. One lead: after the workload, `LiveCheck` searches after every new block without a pause, which could delay its answers during long rereads.
