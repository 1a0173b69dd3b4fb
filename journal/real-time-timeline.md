# One timeline from many recorder clocks

## Problem

The checker needs two numbers for a transaction, so that real time is a linear number of edges.
Readings are comparable only within one recorder incarnation, any recorder may die, and any clock may
drift, step or freeze. The result should be the same from every copy.

## Options

Only the last was built. [Supplementary timelines](bugs/timeline-orders-one-side-of-a-partition.md) add single clocks for the periods in which it orders too little.

| Option | Why not |
|---|---|
| One recorder's clock | Real-time checking ends when that recorder dies |
| One chain of edges for each recorder | Five times the columns and edges |
| The highest and lowest reading over a majority, on clocks that follow one another | Survives a death with no switch, but two majorities may meet only in different incarnations of a recorder, which needs links anyway |
| Spans, where the reader chooses by counting samples | Summaries would need data for each stream and clock, or the choice would depend on segment boundaries |
| Spans, where workers sample only one preferred recorder | A fifth of the bytes, but workers that disagree lose all order |
| **Spans, where workers sample all recorders and record a handover when one stops** | |

Spans are open intervals and all comparisons are strict. A frozen clock gives equal readings before
and after a handover.

## Crossing an outage of all processes

If all workers and all recorders die together, no stream has samples of both an old and a new clock.
A database that had lost appends from before the outage then got `unknown` (`LostWriteTest`).

| Option | Why not |
|---|---|
| A recorder's later incarnation follows its earlier one | Unsound: a replaced machine may still be running |
| The coordinator samples the clocks too | It can die in the same outage |
| New evidence in proofs: a recorder held the completion before the read | Orders even a killed process's last 10 ms, but needs a new proof version, and gives no times for the timeline |
| **A recorder relays the last readings on its disk to each new stream** | |

A relayed reading is a message from the old clock to the new stream, which a disk delayed. A chain uses
only the receive stamp of a handover's first sample, so neither the binary format nor the verifiers changed.
An ordinary handover could not carry it, because the timeline leaves a clock at its first handover, and a
recorder also relays old readings of clocks that still run.

Every faulty run of the simulation below now includes such an outage. In 300 seeds no order was false,
and no time depended on segment boundaries.

## Evidence

`RealTimeSimulationTest` runs the real sampler, encoder and reader under clocks that start 80 ms
apart, run at 0.2 to 3 times the true rate, step and freeze. Delays are asymmetric, and recorders and
workers are killed, paused and restarted. In 1,000 seeds, no asserted order contradicted true time.
Raw stamps give over 100 false orders in one such run. Each of these planted mistakes fails it:

| Mistake | Seeds of 12 that fail |
|---|---|
| The send stamp in place of the receive stamp | 12 |
| Readings of different clocks compared directly | 12 |
| A span that includes its last reading | 3 |

With true clock rates, every pair 50 ms apart is ordered while each recorder in turn is killed, paused
or frozen. In a real run on an overloaded machine, intervals were wider than the transactions by 18 ms
at the median and 59 ms at the 99th percentile. All three copies gave the same times.

## What failed

- A live block was published 2.5 s after its last sample, but a handover could take 3 s to apply.
  Some rows got no latest end. The delay is now derived from the other two constants.
- Where no handover was recorded, the reader searched the neighbouring segments for a link. In 50 of
  1,000 seeds, two copies then gave different, though sound, times. It now derives links from each
  stream's samples in order, which also serves [partitions](bugs/returning-recorder-erases-real-time-order.md).
- A live reader cannot wait for a worker that is paused, because it may be dead. Holding back only
  that stream would mean encoding segments again. The reader publishes the block, and reports at the
  end whether a cold reading would differ.
