# What the fixes cost

The fourth release (`5c6cdd3`) against `f3b0220`, in turn on an idle 32-core AMD EPYC VM. Each figure is the median and range of three runs.

```sh
bin/isoproof run examples/nightly.yaml --duration 62s --seed 1
bin/benchmark check --transactions 360m --cold --repeats 1 --check-options '--memory 8g'
```

| Figure | `5c6cdd3` | `f3b0220` |
|---|---|---|
| Time to the verdict, after 3.2 million transactions on nine nodes | 4.8 s (4.6 to 4.9) | 6.3 s (6.3 to 6.4) |
| The sweep's part of it | 1.3 s (1.2 to 1.3) | 2.8 s (2.8 to 2.8) |
| Transactions a second, under a limit of 51,000 | 51,002 (50,981 to 51,011) | 51,271 (51,042 to 51,287) |
| Cold check of 360 million transactions | 10.4 s (10.2 to 11.1) | 11.4 s (10.1 to 12.6) |

The sweep of every node accounts for the later verdict, and its cost [grows with the keys](../docs/performance.md#the-sweep-of-every-node). The ranges of the check overlap, and the VM's host was busy in the slowest run. No full night was run.
