# The cost of a transaction

## Problem

On 32 cores, 1,600 workers ran 135,000 transactions a second, and the harness spent 78 µs of CPU time on each: 64 in the workers. The goal is twice the rate at half that time. On one-core machines, the nodes of a cluster spent 185 µs on each transaction.

## Method

`examples/nightly.yaml --rate 0` with the `standard` shape and no faults. Each thread's time and switches come from `/proc`, over 10 to 15 s that begin 15 to 25 s into the workload, so they include compilation. Profiles are async-profiler's. Each row is one run, unless it says otherwise.

- *Xeon:* six cores of a shared machine, with three nodes, and 1,600 workers in two processes. Its cores are always the limit, and figures vary by 15%.
- *EPYC:* a dedicated 32-core VM, with nine nodes.

## Roofline

Generating a transaction, encoding it for the store and twice for the recorders, and one switch of a virtual thread are about 3 µs of instructions. The leader executes under one lock: at 2.5 µs for executing and applying, that allows 400,000 a second. Everything above those figures was wake-ups and cache misses.

## Result

Alternating runs on the EPYC, with the file's faults, from 15 s to 45 s of the workload. The last column shows that the host was busier during the old commit's runs, so the true ratios are probably lower than the measured 2.5 and 0.24.

| Commit; workers; processes | Thousand a second | Workers, µs | Recorders | Checker | Nodes | Median skew bound, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|
| 0c36e30; 1,600; 16 | 83, 95, 121 | 87, 80, 65 | 12, 11, 8.3 | 8.2, 7.9, 7.4 | 63, 60, 48 | 3.7, 3.6, 3.1 | 737 with the next row, 166, 96 |
| 0c36e30; 3,000; 6 | 95 | 44 | 12 | 9.1 | 52 | 5.5 | |
| 47807a60; 3,000; 6 | 237, 232, 317 | 16, 17, 12 | 6.2, 6.2, 4.7 | 2.0, 1.8, 1.2 | 27, 26, 20 | 3.6, 3.2, 2.4 | 281 with another run, 56, 9 |

No run had an indeterminate transaction, and the checker was 2 to 3 s behind in all. The lookahead and the batch interval are unchanged. A larger process leaves more indeterminate transactions when it crashes, in proportion to its workers. The history took 24 bytes a transaction instead of 20, because of the additional workers' keys.

The file as it is, with the default shapes and a limit of 51,000, averaged 48,300 a second over 75 s on that busy host, which misses 50,000. Its four processes took 48 µs a transaction. One process took 16 and 20 µs in two earlier runs without faults.

## Workers

| Change | Machine | Workers' µs a transaction | Thread switches of the carriers | Kept |
|---|---|---|---|---|
| None | Xeon | 25.5 | 0.31 | |
| One carrier thread and huge pages, alone | Xeon | 24.9 | 0.69 | |
| One timer for each timeout period, results decoded before any worker resumes, one latch for each batch, no lookup of keys that cannot have retired | Xeon | 15.9 | 0.06 | Yes |
| Then a guide table for choosing keys, and huge pages | Xeon | 17.1, earlier in the run | 0.06 | Yes, without a measured gain |
| Then one carrier thread | Xeon | 14.1 | 0.02 | Yes |
| Then the reference client encodes and decodes on that thread | Xeon | 14.6; 12.7 | 0.01 | Yes |
| With the third and fourth row: 1,600 workers in 16 processes; in 4 | EPYC, busy host | 67.9; 30.5 | 0.31; 0.13 | 500 workers a process |
| With all rows: 2,000 workers in 4 processes, on four carriers; on one | EPYC | 26.3; 15.8 | 0.13; 0.03 | |
| The same with 4,000 workers in 8 processes | EPYC | 28.4; 18.3 | 0.12; 0.03 | |

The four changes of the third row were measured only together.

- **The number of processes matters most.** A process pays for its wake-ups once for each reply, whatever its size, and about 25 s of compilation. Sixteen processes on six cores reached 8,000 a second in their first 25 s, and 752 transactions timed out.
- **A timed park wakes the JVM's timer thread**, to schedule and to cancel. The reference client had one for each transaction.
- **Wrong guess:** that fewer carriers would help at once. They did only after the timer was gone.
- **The rest is cache misses.** The profile is flat, and its top entries are the first accesses to a worker's stack and to an invocation that was generated twelve transactions earlier. The guide table removed a binary search's 5 to 8%, and its own two misses then took 5%.
- One carrier would limit a driver that needs 50 µs a transaction, so four stay the default, and a plugin declares another number. The sweep gets four again. An adaptive number was not built: the interpreter saturates any number at the start.

## The leader

| Change | Machine | Result | Kept |
|---|---|---|---|
| A cache of RocksDB pages for new keys, flat documents, varints by words, no buffer checks | Xeon | Event loop 3.0 to 1.5 µs; all nodes 25.9 to 14.0 | Yes |
| Loading a request's documents before executing it | EPYC | Event loop 2.7 to 2.3 µs, on different hosts | Yes |
| Four event loops | EPYC | 265,000 to 278,000 a second with eight entries in flight, and 350,000 to 291,000 with two | No |

With those changes the rate stopped at 260,000, although no thread was more than 66% busy. The new latency logs showed 12 to 18 ms between submitting an entry and its result. With 4,000 workers:

| Entries in flight | Other change | Thousand a second | Replication, ms |
|---|---|---|---|
| 8 | | 265; 196 on a busy host | 16.7; 18.4 |
| 8 | Everything on tmpfs | 250 | 14.6 |
| 2 | | 350 | 6.3 |
| 8; 3; 1 | Four event loops | 278; 287; 295 | 15.1; 7.7; 6.9 |
| 2; 3 | 2,000 workers, in 4 and 8 processes | 290; 306 | 4.2; 4.6 |
| 3 | 8,000 workers, four event loops | 251 | 14.7 |

**Wrong guess:** that twelve processes saturated the disk with syncs. The latency followed the number of entries in flight instead. The likely cause is that the event loop retook the engine's monitor before the thread that applies entries had woken. Three entries are now in flight, which a network with a round trip of 2 ms needs, and the lock is fair. The lock's own gain was not measured.

More workers are slower beyond 4,000, because each has 25 live keys: the documents leave the cache, and the history grows from 20 bytes a transaction with 2,000 workers to 27 with 4,000 and 33 with 8,000.

## One-core nodes at a low rate

A cluster of a large run has 600 workers at 6,000 a second. Imitated on the Xeon with `-XX:ActiveProcessorCount=1`, nine nodes and the default shapes:

| Cumulative change | Nodes, µs | Workers, µs | Median latency, ms | Commits |
|---|---|---|---|---|
| None | 343 | 97 | 6.7 | 91% |
| The third row of the workers' table, and the leader's first | 275 | 79 | 8.2 | 90% |
| The client delays a request until a quarter of its workers are busy, for at most 25 ms | 146 | 62 | 17.8 | 85% |
| Paced workers share a timer that wakes only for the earliest start | 148 | 58, with 10 of compilation | 14.8 | 85% |

Nodes pay for log entries, not for transactions, and such workers have 100 ms for each. The delay raises their concurrency, and so the conflicts. A closed loop is never delayed for long, because all its workers are busy.

Most of the workers' remainder is one wake-up for each millisecond. Longer ticks would remove it for every plugin, but a crash would then often find no transaction in flight, so they were not tried.

## Recorders

Compaction takes 1.2 to 1.8 µs on each recorder, and has a flat profile: zstd is 15%, and pairing invocations with completions 13%. In a run's first minute, compilation costs as much. `-XX:FreqInlineSize=80 -XX:InlineSmallCode=1000` lowered a one-core recorder's first 45 s at 150,000 a second from 0.54 to 0.48 and 0.49 cores (two runs each), but its highest rate from 646,000 to 605,000 (one run), so it was not kept.

## 400 workers on a real network

A transaction has two round trips, to the leader and from it to the followers, and no fewer are possible without a lease. None of the changes above helped here: with nine 4-core nodes, 20 one-core worker machines, the default shapes and faults, the rate was 29,700 a second before the changes to the client's thread and the leader's lock, and 29,900 after them (one run each).

| Nested part | Mean, ms | Least possible, ms |
|---|---|---|
| A request's round trip | 15 to 17 | About 5 |
| In the leader | 11 to 14.5 | About 3 |
| Replication of an entry, at 300 a second | 8 to 10.5 | 1.8 to 3.6: TCP's round trip and an fsync |

The leader's machine was 73% busy, 42% in the kernel and its tunnel, with 7,000 to 15,000 requests a second of two to four transactions each. Untried, in the order of their likely gain:

1. At most two outstanding requests for each process, unless many transactions are queued. That would halve the leader's packets, and the threads that replicate would wait less for a core.
2. Replicating from the event loop. An entry passes through six threads of the leader and three of a follower, and a virtual CPU that has halted wakes slowly. That means replacing Ratis's log and commit path.
3. More than three entries in flight when the lock is idle. At 10 ms each, they add about 2 ms of waiting for the next entry.
