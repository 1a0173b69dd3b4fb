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

## Every key on nine nodes

A night is 127 million reads with the `standard` shape, and 175 million with the rotation. The sweep took 19.4 s of a verdict's 26.8 s on 32 cores, and
61.5 s on a fleet whose machines were mostly idle (where-the-time-goes.md). It cost 4.3 µs of CPU a read.

### The limit

| Work for one read of 25 elements | Least CPU, µs | How it is counted |
|---|---|---|
| The node reads 50 bytes from the page cache, and sends them | 0.1 | `pread`, a checksum, and three copies |
| The worker decodes them into a new array | 0.11 | A loop alone on one core |
| The hash | 0.12 | It is part of the history format: a chain of 13 cycles an element, at 2.7 GHz |

That is 42 CPU seconds, or 1.3 s on 32 whole cores. The machines here have two threads on each core, so the limit is nearer 2 s.

### Changes

CPU times are from six cores of a shared machine, where two runs of one build differ by up to 17%. Only the first row's changes were timed together.

| Change | Its gain |
|---|---|
| The store keeps 32 keys in one RocksDB record, and a request has one byte for each key instead of seven. No read waits for the recorders: the ranges' invocations have no content, so 1,024 are recorded ahead | 3.5 million keys on three nodes: from 17.5 to 8.8 s. A node's CPU fell from 10.2 to 3.8 s, a worker's from 10.9 to 6.2 s, and a recorder's from 5.7 to 3.1 s |
| An iterator over eight or more consecutive pages, instead of a `get` for each | In the profiles, from 0.29 to 0.12 µs a key. The benchmark's total did not show it |
| One request for a range instead of two, if the client declares that | Not timed alone. In a run with short lists, the two network threads took 280 µs a request |
| Each cluster has 64 sessions, which had been the number for the whole run | With ten clusters, each node had one session |
| A task lists its recent and excluded keys once, in a plain loop | It had done so for each node, before the first read. In a short run, the nested streams also took 2 of the 3.3 s of the workers' optimizing compiler |
| The digests are binary inside their JSON, and a running read is not resent | The coordinator had sent 100 MB in one sweep. Not timed |
| A process sends a batch every 25 ms during the sweep, unless a session waits | Not timed alone |
| One process reads a share of the recent keys on all nodes, so that a block stores their equal lists once | Not timed |

### Result

`bin/benchmark sweep --nodes 9` on a dedicated 32-core machine, alternately. All its processes are new, so it compiles more than a run does.

| Commit | Sweep, s | CPU s: each of nine nodes; four workers; five recorders | µs a read |
|---|---|---|---|
| `0c36e30` | 26.4; 24.7; 22.7 | 37 to 46; 41 to 53; 12 to 15 | 4.9 |
| `f6947827` | 8.5; 8.2; 8.9 | 8.4 to 10.4; 24 to 27; 4.6 to 5.4 | 1.7 |

That is still four times the limit. The build before whole-range requests took 8.9 and 8.6 s on another such machine, so their gain is within the noise.

Ten clusters of nine nodes ran for 35 s on that kind of machine, with 1,000 workers in ten processes, `appends-per-key: 4` and no faults. The plan was 700,000 keys and round trips of 2 ms. The machine reached half of
those keys, and lacked the program that adds the delay, so these runs have none.

| Commit | Keys in all, thousands | Ranges | Sweep, s | Keys in a request |
|---|---|---|---|---|
| `0c36e30` | 233; 371; 398 | 12,950 to 17,480 | 10.1; 12.1; 11.8 | About 20, from the ranges |
| `705a93f2` | 275; 406; 353 | 200 to 310 | 2.4; 1.6; 1.5 | 1,060; 1,100; 1,318 |

The fewer ranges are the key layout's gain, which was not timed alone.

#### With round trips of 2 ms

`benchmarks/many-clusters/run LAUNCHER` preloads a library into every process, which relays each outgoing TCP connection with 1 ms in each direction. An echo through it took 2.35 ms. It delays the links to nodes, to recorders
and between nodes alike, and needs nothing from either commit. No reader starts: readers need a fleet, and 8 million reads for each worker process, where this run has 0.6 million. The library would wrongly delay a reader's link to its own node.

Ten clusters of nine nodes, 1,000 workers in ten processes, `appends-per-key: 2`, 17,000 transactions a second and no faults. Alternately on 32-core machines; the second one's host took up to half of the CPU time, so most of its runs missed the rate.

| Duration | Commit | Keys in all, thousands | Keys in a request | Sweep, s | Verdict, s | Waiting for the host, CPU s |
|---|---|---|---|---|---|---|
| 60 s | `0c36e30` | 628; 628; 628 | 63; 63; 63 | 18.4; 15.1; 15.1 | 24.9; 20.7; 21.0 | 97; 4; 3 |
| | `a1447458` | 629; 629; 629 | 1,366; 1,367; not kept | 2.0; 1.7; 1.5 | 9.3; 8.6; 7.5 | 13; 1; 1 |
| 68 s | `0c36e30` | 355; 545; 633 | 62; 61; 64 | 42.1; 24.3; 29.2 | 55.8; 31.0; 35.8 | 2,036; 848; 726 |
| | `a1447458` | 535; 344; 709 | 1,373; 1,273; 1,508 | 3.6; 3.7; 2.2 | 13.0; 13.2; 9.7 | Under 1,122; 1,884; 45 |

The first machine gives the comparison: **8.7 times as fast, in pages of 1,366 keys**, with a tenth fewer keys than the planned 700,000. The only run that reached those swept in 2.2 s. The old sweep made 89,000 requests at 5,000 to 9,000 a second, and the new one 4,140.

**Unexplained:** the third new run of 60 s ended `unhealthy` after a complete sweep, and the benchmark's filter dropped the reason. Six further runs, three of them of 12 s, were valid. The library aborts its process if it cannot start a relay, which would fail `node-exits`,
but nothing shows that it did. It now prints that cause, and the script keeps the directory of a failed run.

#### The loss of a machine

With 7 s of reads, the simulator's longest times to the verdict after the loss of a machine are 12.9 s for a checker's, 13.6 s for a recorder's, 20.5 s for a worker's, 27.8 s for a node's and **30.4 s** for the coordinator's, whose successor reads everything again. With 5 s, all are under 28 s.

A pass used to wait for the timeouts of its reads on a node whose machine had been found lost. It now cancels the tasks that read only such nodes. With 5 s of reads, the longest time after the loss of a node's machine fell from
27.2 to 25.2 s, and the coordinator's is 25.4 s. `timeouts.agent` is 15 s of each. [Equal replies](equal-replies.md) has the next step for the reads themselves.

### What failed

- **Faster decoding.** Four loops, with and without branches, took 107 to 116 ns a list. The allocation and the loop's exit are the cost, not the bytes.
- **Later compilation.** With `Tier4InvocationThreshold=100000` and `Tier4CompileThreshold=200000`, six cores swept in 30 s instead of 39 s. On 32 cores it was 8.8 and 9.0 s against 8.9 and 8.6 s, so it was dropped. Six cores exaggerate every cost that grows with the time instead of the keys.
- **Pages of 64 or 128 keys** were rejected on paper. The leader reads single cold keys under its lock, and 32 keys fill the block that it read before.

### What stands in the way

A real run on 32 cores, with 1,600 workers in 16 processes and 52 million reads of short lists, swept in 4.7 s and used 100 CPU seconds. The JIT compilers had 37 of them,
the workers' sessions 18, the nodes' readers 17, and the two network threads 16. The sweep of 6.5 million reads took 2.0 s, with 24 s in the compilers.

- **The compilers.** Followers have never served a client, and a second kind of handler makes every worker compile its Netty pipeline again. Only real reads would warm that up. They could run in the settle time and be
  discarded, but then the database would get transactions that no history has.
- **Keys without a complete read** are recorded once for each node. Their number follows the live keys: 166,000 in a night with 2,400 workers, and over 400,000 in a cell with 19,800. One-core recorders and checkers pay for each.
  Workers could read the live keys once, as they do retired ones, before the checker computes the digests. That needs no new format, but it was not built.
- **A key that no transaction has used**, as after a worker's death, still makes its range differ on every node. The checker could find it by counting each range's keys.
