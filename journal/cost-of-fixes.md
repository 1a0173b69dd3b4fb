# What the fixes cost

The fourth release (`5c6cdd3`) against `b78801db`, in turn on an idle 32-core AMD EPYC VM. Each figure is the median and range of three runs. The VM's host was busy in the third pair, which gave both lowest rates and the latest verdict.

```sh
bin/isoproof run examples/nightly.yaml --duration 62s --seed 1
bin/benchmark check --transactions 360m --cold --repeats 1 --check-options '--memory 8g'
```

| Figure | `5c6cdd3` | `b78801db` |
|---|---|---|
| Time to the verdict, after about 3 million transactions on nine nodes | 4.7 s (4.7 to 4.8) | 6.4 s (6.3 to 8.1) |
| The sweep's part of it | 1.2 s (1.2 to 1.3) | 2.9 s (2.7 to 4.4) |
| Transactions a second, under a limit of 51,000 | 50,705 (19,272 to 51,007) | 51,265 (47,467 to 51,267) |
| Cold check of 360 million transactions | 10.7 s (10.5 to 10.8) | 15.0 s (14.1 to 15.7) |
| Its CPU time | 227 s (220 to 230) | 252 s (246 to 266) |
| Its peak memory | 4,840 MiB (4,748 to 4,969) | 5,286 MiB (5,253 to 5,350) |

The sweep of every node accounts for the later verdict, and its cost [grows with the keys](../docs/performance.md#the-final-sweep). No full night was run.

Most of the check's increase came from `3ad2a43c`, [since which](bugs/returning-recorder-erases-real-time-order.md) opening a history reads all its clock samples, also for a check without real-time order. With one thread for that, the check took 17.1 s (16.1 to 17.2) at `dadf5a12`. The samples are now decoded in parallel by block, and indexed in parallel by stream. Saving the batch order of segments had about 1% of a profile's samples.

The check of a large history without a sweep, which now searches for an order of unread appends, was not measured again.
