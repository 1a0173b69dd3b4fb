# Many live keys, and histories without final reads

## Problem

With 250,000 live keys, a cold check took 1.7 times the CPU time of the standard history. On one core, `no-final-reads` had taken
588 s. [key-state.md](key-state.md) has the earlier steps.

Unless stated, figures are seconds of CPU at 60 million transactions, from a sampling profiler, with 3 or 4 threads under
`--memory 8g`. Variants ran at the same time on a shared machine with a load of 30 to 80. Equal code differed by up to 10%.

## Roofline

An independent random cache line costs 12 ns on this machine, and a sequential one 3 ns.

| Extra work for a `many-keys` transaction | Floor, ns | Before | After |
|---|---|---|---|
| 0.9 lists of 2.8 cache lines, which another thread decoded | 30 | 60 | 42 |
| 12 cache lines of state for each key in a batch, or 0.18 keys | 26 | 105 | 35 |
| Decoding and grouping 1.45 times the bytes | Not probed | 30 | 30 |
| The search, whose windows are 25 times as wide | Not probed | 42 | 23 |

The standard history takes about 520 ns without the compilers and the collector, so a ratio of 1.3 allows 155 ns.

## What was tried

| Change | `many-keys` | `standard` | Kept |
|---|---|---|---|
| 1,024 partitions, block by block | Inference from 34.1 to 36.2 | From 17.6 to 19.5 | no |
| A partition takes a batch key by key: one lookup, one prefetch and one resolution for a key, and a retired key is archived while it is in the cache | From 33.3 to 30.5 | From 16.8 to 17.9 | yes |
| The addresses of a slice's lists are computed first, and loaded in a loop of their own | That step from 5.2 to 2.5 | From 1.3 to 0.8 | yes |
| That loop also loads each group's operations | Inference from 28.4 to 27.6 | From 17.8 to 16.9 | yes |
| 512 and 1,024 partitions, key by key | From 27.1 to 27.6 and 28.4 | From 17.1 to 16.8 and 17.6 | no |
| The search prefetches its page and the next one, also without real-time order | Search from 3.0 to 2.0 | From 0.5 to 0.6 | yes |

- Key order had failed before, because the lists of 32 blocks were prefetched at once and left the cache again. Now 128 groups are.
- The old prefetch loop had about 45 instructions for a group, and half the groups have no list. So the reorder window held
  about four lists, and each cost a quarter of the memory's latency.
- Wrong guess: that smaller partitions would help once the order was right.
- A finding about the order of appends cites the key's witness at the time of resolution. Resolving once for a batch made proofs
  depend on the batch size, so a group that can give such a finding is resolved at once.
- In key order, evicting the least recently used state would evict the keys that the batch needs next. Over budget, a key is now
  archived after its own use. This was not timed.
- Rejected on paper: copying lists into partition order as 4-byte elements. Reads of a block can overlap in any way, so it needs a
  second pool, for an estimated gain of 1 s.

## Without final reads

Wrong guess: that the 588 s were random disk reads. That run had a load of 160. At a load of about 70, the same code took 241 s in
a memory cgroup of 3.8 GiB, with 221 s of CPU and 12,849 major faults.

But 33 s of that rebuilt old pages after the last block. Two kinds of key gave their last edges only then:

| Key | Change |
|---|---|
| More than 4 readers and 4 unread appends, which need an auxiliary vertex | The limit is 8 |
| An unread indeterminate append whose transaction another key shows to have committed | If that is known of all such appends when the key retires, they get their edges at once |

Together these cut the builds after the last block from 3.1 to 0.5 s at 60 million. They were not timed separately.

The tests with small pages and short idle periods had all run as live checks, which expect a sweep. So they did not reach the
finalization of a history without one. They now run cold on a complete history, and with batches of 1 to 4 blocks.

After both changes and the key order, that run took 186 s at a lower load, with 200 s of CPU and 1,214 major faults. It spent 2 s
on builds after the last block. Both runs were single ones, on one thread that was not pinned, with part of the history cached.

## The start-up cache

On 32 threads, `standard` at first became slower: 4.2 to 4.3 s against 4.0 s, in four alternating runs. The cache's training
history of 700,000 transactions was a single batch, so it never found a key active or archived. With 2.5 million, `standard` takes
3.8 to 4.2 s. Training under `--memory 512m`, for smaller batches, gave 4.1 to 4.5 s and was dropped. On a machine with more than
about 45 processors, the training history is still one batch.

## Result

Three alternating runs on 32 threads under `--memory 8g`, with the start-up cache, on the shared machine with a load of 25 to 30
that includes the check.

| Scenario | Before, s | After, s | CPU before, s | CPU after, s |
|---|---|---|---|---|
| `standard`, 60 million | 4.1, 3.7, 3.9 | 4.2, 3.9, 3.8 | 76, 68, 71 | 79, 74, 72 |
| `night`, 60 million | 4.9, 4.5, 3.9 | 4.4, 4.5, 3.9 | 99, 85, 76 | 80, 80, 73 |
| `no-final-reads`, 60 million | 4.5, 4.6, 4.4 | 4.3, 4.4, 4.5 | 90, 93, 86 | 85, 83, 84 |
| `many-keys`, 60 million | 6.8, 6.8, 7.2 | 5.6, 5.9, 10.5 | 116, 118, 97 | 103, 115, 80 |
| `no-final-reads`, 360 million | 14.6, 16.9, 16.3 | 16.2, 15.2, 12.9 | 261, 278, 270 | 226, 230, 242 |

`many-keys` still misses a ratio of 1.3. It was not timed at 360 million: on a dedicated machine, generating the four histories
concurrently, with heaps of 10 GiB, had finished none after 15 minutes. The cause is unknown.

## On real one-core machines

One run of each at 360 million, old (`ac34763`) and then new, on the same machine: `night` 250 and 214 s, `many-keys` 398 and 345 s, `no-final-reads` 189 and 208 s.
So the last one got slower, and its 588 s on the shared machine was that machine's load.

A live checker that catches up on a real night of 402 million from the recorders analyzed 0.85 million a second on `f7209e1`, and 0.65 to 0.7 on `c8d477a` and `a2531e5`, one run each.
This change is between those commits. Nobody has profiled the difference.
