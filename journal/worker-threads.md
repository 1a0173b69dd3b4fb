# Worker threads: a lock convoy and too many wake-ups

## Problem

At 50,000 transactions a second, four worker processes used 6 to 8 cores of a 32-core machine, against 1.5 on two-core VMs. One process with 400 workers could not exceed 40,000 a second.

## Roofline

Workers are a closed loop, so the rate is at most workers ÷ database latency: 400 ÷ 4 ms = 100,000 a second on the 9-node reference store.

`perf` on one process with 100 workers at 12,500 a second (busy machine) put 56% of the samples in the kernel, nearly all in thread switches and wake-ups, and 28% in compiled Java code. At about 80 µs a transaction, that is 22 µs of real work, or 1.1 cores at 50,000 a second. The carrier threads and their timer thread were scheduled about once for each transaction. Spinning on monitors was 1.4%.

## Options

| Change | Reasoning |
|---|---|
| Queue: workers add events to a lock-free queue, and the sender of a batch encodes them | One reply resumes hundreds of workers, which all entered `OperationLog`'s monitor twice. A blocked virtual thread unmounts and is resumed through the JVM's single unblocker thread, so each handoff took two wake-ups, in series |
| Ticks: paced starts are rounded up to a shared tick of at most 1 ms | Each worker's own timeout woke the timer thread, then a carrier, then the client's sender |
| Fewer carrier threads | A carrier that finds more work wakes another |

A dedicated 32-core machine, 9 nodes, 400 workers, no faults. Each cell is one run: the median of seconds 17 to 25. Commits 748184a (monitor) and 34250f0 (queue and ticks) alternated.

One process, no rate limit, so ticks have no effect:

| Carriers | Monitor | Queue |
|---|---|---|
| 32 | 36,500 a second, 3.0 cores | 83,800, 2.5 cores |
| 2 | 102,100, 1.4 cores | 91,000, 1.1 cores |
| 1 | 88,200, 1.4 cores | 86,400, 1.3 cores |

Four processes limited to 50,000 a second. Some were still catching up after the warm-up, so the figure is CPU time for each transaction:

| Carriers | Monitor | Queue and ticks |
|---|---|---|
| 32 | 108 µs | 95 µs |
| 2 | 102 µs | 56 µs |
| 1 | 89 µs | 59 µs |

Either the queue or few carriers removes the convoy; the five fast cells all sit at 86 to 89% of workers ÷ median latency, and differ by the store's latency in that run. Paced CPU time falls much only with both ticks and few carriers. The first guess, that idle carriers alone caused it, was wrong: one carrier saved 18%.

Ticks may have a cost. With one or two carriers the median latency was 4.6 and 5.3 ms with them, and 4.0 and 3.8 ms without, probably because transactions arrive in bursts.

## Decision

All three, with four carriers. Two suffice for the reference store, but real drivers need much more CPU for a transaction; four is a judgement and was not compared with two. The serial collector with a 64 MiB young generation replaces G1, which had grown each process to 1 GiB.

With these settings, the workers of `examples/nightly.yaml` use 3.1 to 3.2 cores and 0.86 GiB (three runs of cafdfac), down from 6.1 to 8.0 cores and 3.9 GiB.

A paced process is still far from the roofline, presumably in wake-ups: about 60 µs a transaction against 12 µs in one unlimited process. Longer ticks would make the load burstier, and fewer processes would test less, so neither was tried. [Later measurements](transaction-cost.md) removed most of those wake-ups.
