# The speed of the final sweep

## Problem

On the fleet, a night's 14 million keys took 193 s against a target of 60 s. The sweep read keys in order
of retirement. Hot and cold slots are thousands of generations apart, so each key cost the store one lookup
and one `pread`.

## Options

RocksDB alone, with the 14 million keys of a night and 130 bytes a value, in the page cache. Three threads on
four cores, one run each.

| Order | Read method | Keys/s | Read calls a key |
|---|---|---|---|
| Retirement | `get` | 358,000 | 1 |
| Retirement | `multiGet` | 346,000 | 1 |
| Retirement | `get` or `multiGet`, with `mmap` | 353,000; 355,000 | 0 |
| Ascending | `multiGet` | 531,000 | 1 |
| Ascending | Iterator | 2,033,000 | 0.07 |
| **Groups of a million by retirement, ascending within** | Iterator over consecutive keys | 1,263,000 | 0.23 |

The last row includes the sorting, and seven more checkpoints on top of the data.

**Wrong guess:** that the system calls were the cost. Removing all of them gained nothing.

Ascending order was rejected on paper, although it is the fastest. The live checker archives keys in order of
retirement, and on a 4 GiB machine the archive can spill. Ascending order would revisit all its pages
throughout the sweep, whereas a group touches a fourteenth of them.

## End to end

`bin/benchmark sweep --first-core 2` preloads the store, and sweeps it through four worker processes and five
one-core recorders with TLS. Three alternating runs on 32 shared cores with a load average of 95 to 200.
"Before" has `SweepShare` and `CheckpointStore` from `e3de4df`.

| | Before | After |
|---|---|---|
| Sweep, s | 52.5; 94.2; 58.2 | 42.1; 30.7; 26.7 |
| Seal, s | 0.1; 0.1; 0.1 | 0.1; 5.7; 6.9 |
| Leader, CPU s | 116; 116; 131 | 44; 44; 48 |
| Each recorder, CPU s | 31 to 36 | 28 to 32 |
| Each worker process, CPU s | 16 to 22 | 15 to 23 |

A one-core recorder is now the limit. Its compaction could lag, and the seal then waited for it: at a load average
near 26, the sweep took 16.0 s and the seal 14.4 s. Compaction is 70% of the recorder's profile. Its largest parts
are zstd and decoding the lists, each under a fifth, so it was left alone.

On a dedicated 32-core machine, three runs swept in 16.7 to 18.7 s and sealed in 14.5 to 15.7 s, which delays the
verdict. Recorders now bound their compaction backlog. Three runs at a load average near 30 then swept in 30.8 to
32.4 s and sealed in 0.1 s. The sum is unchanged: the wait only moved into the sweep.

The benchmark has no live checker and no network. It never reproduced the 193 s, so part of that figure belongs
to the fleet's machines or their tunnel.
