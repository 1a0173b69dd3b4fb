# Counting a fleet run independently

## Problem

The audit's journals are on the workers' disks and are compared in memory. A fleet night has about 380 million transactions, and one worker machine is destroyed with its disk. The workers' own counters are part of the code under test.

## Options

None of the rejected options was built.

| Question | Options | Choice |
|---|---|---|
| What to keep | Totals and a sum of hashes; whole calls; fingerprints | Fingerprints. A killed process always makes the sums differ, and a sum cannot say by which transactions |
| Where | The worker's disk, or a collector | A collector, so that the evidence outlives the machine |
| When | Before each call, or in batches | Batches every 20 ms. A round trip before each call would change the rate that the run measures. The cost is an unsent tail at each death |
| How to link a result to its call | An ID in the history, or shared bits | 32 shared bits. An ID would enlarge the history. That leaves 30 bits for the lists, so one altered read in a billion would go unnoticed |
| How to compare | Sort both sides; an invertible Bloom filter; cancel in a hash map | The map. Sorting needs 12.8 GB for 400 million transactions, and the filter says nothing once the difference exceeds its size. Both sides are nearly in time order, so the map stays small |

## Results

A local run of 940,073 transactions had crashes of three worker processes, a majority of the recorders and the coordinator. Each dead process left exactly 300 open invocations: 100 workers times `lookahead` + 1. Their unsent tails were 0, 10 and 33 completions, at most 12 ms after the last batch.

That run repeated 170 times, 160 million transactions, was compared in 80 s on 4 cores of a busy machine with a 1 GiB heap. It used 1.6 cores: one thread reads the collector's files and updates the map.

## Wrong guesses

- The first local run was valid and the collector received nothing: the run's private network namespace has its own loopback. The comparison now refuses an empty directory.
- Killing a worker was expected to leave witnessed results without a completion. It left none, because a process sends to the recorders every 2 ms and to the collector every 20 ms. `IndependentCountTest` pauses the recorders first to reach that case.
