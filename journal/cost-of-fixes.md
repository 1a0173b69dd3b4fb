# What the fixes cost

The fourth release (`5c6cdd3`) against `dadf5a12`, in turn on an idle 32-core AMD EPYC VM. Each figure is the median and range of three runs.

```sh
bin/isoproof run examples/nightly.yaml --duration 62s --seed 1
bin/benchmark check --transactions 360m --cold --repeats 1 --check-options '--memory 8g'
```

| Figure | `5c6cdd3` | `dadf5a12` |
|---|---|---|
| Time to the verdict, after 3.2 million transactions on nine nodes | 4.7 s (4.6 to 4.7) | 6.3 s (6.2 to 6.4) |
| The sweep's part of it | 1.2 s (1.2 to 1.3) | 2.7 s (2.6 to 2.7) |
| Transactions a second, under a limit of 51,000 | 51,015 (50,999 to 51,020) | 51,269 (51,258 to 51,287) |
| Cold check of 360 million transactions | 10.5 s (10.5 to 10.6) | 17.1 s (16.1 to 17.2) |
| Its CPU time | 225 s (222 to 229) | 259 s (243 to 266) |

The sweep of every node accounts for the later verdict, and its cost [grows with the keys](../docs/performance.md#the-sweep-of-every-node). No full night was run.

The check took 11.4 s (10.1 to 12.6) at `f3b0220`. Most of the rest came from `3ad2a43c`, [since which](BUG-returning-recorder-erases-real-time-order.md) opening a history reads all its clock samples, and did so in one thread. Saving the batch order of segments had about 1% of a profile's samples, and is parallel.

The samples are now decoded in parallel by block, and indexed in parallel by stream. On a 32-core AMD EPYC VM with a busier host, that reduced the cold check from 19.2 s (17.2 to 20.4) at `20d039cb` to 15.2 s (14.5 to 15.4) at `29312c7e`. The target of 15 s was missed in two of those three runs. A check without real-time order still reads the samples before it begins.
