# Telling a stale sweep from a lost write

## Problem

A `lost-write` is a committed append that no read from the sweep on contains. Plain snapshot isolation allows a stale snapshot, so a sweep that reads from a lagging replica would report thousands of false lost writes. The sweep has to reread keys that lack something, but a worker process does not know what the other processes committed.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Wait a fixed time before the sweep | None | Kept as `timeouts.settle`, but no fixed time covers a replica that stays behind |
| Each process remembers all its committed appends and reads their keys | About 350 million appends a night in memory, and each key read once for each process | Rejected on paper |
| Commit a marker append, read its key in every sweep transaction, and also expect each process's latest appends | One more key in a thousand. With 10,000 workers, the remembered appends outnumbered the live keys until they were capped, and a sweep took 74 s | Released in 0.1.0, and wrong |
| The live checker lists the keys that lack something, and the coordinator orders rereads before the seal | One more round trip, and the seal waits for the checker | Chosen |

The marker works only if snapshots are prefixes of one commit order. `LostWriteTest` hides the appends of 16 old keys for a while. With the marker, the sweep ended after 0.4 s, and the run was invalid.

The exact option had been rejected on paper, because it depends on a checker that has caught up. That was a wrong guess: the verdict depends on that anyway, so the wait only moves ahead of the seal.

## Details that matter

- **Which history.** A request names stream lengths from a majority of recorders, because a successor coordinator has no counts from dead workers. A length can include a batch that then dies with its only recorder, so each repetition takes the minimum.
- **Open invocations.** A dead worker's transaction enters the history only at the seal. If one of its appends was read, the others must be in the sweep too, so the listing includes them. The first listing missed this.
- **Keys, not values.** With the missing values, a worker could try every node at once, but millions of lost writes would then be read once for each node. Instead, a pass reads each key once, on a node chosen by its hash and the pass's index.
- **Pages are hash partitions.** Pages in key order would need one scan of all keys for each page.
- **The timeout measures progress.** It restarts when the list changes, and only reads that began after it can end the passes. Neither a slow checker nor a slow catch-up gives a lost write.
- **No state.** A successor coordinator or a restarted checker derives the list from the history again. Only the end is logged, and without that record a `lost-write` alone is `unknown`.
- **An idle status can predate a request.** A probe that was resent to a hung agent committed 6 s after the cluster's result, because the wait for a cancelled probe counted from its assignment and the stream stayed open. It now counts from the cancellation. Likewise, a status from before `Start` is not idle. That alone fixed 2 of 3 early probes in 400 simulated moves near the workload's end; the third needed the wait for the replaced incarnation.

## Measurements

A shared 32-core machine with a load average near 100, and three reference nodes.

| Case | From the sweep's end to the verdict |
|---|---|
| Nothing missing, 420,000 to 600,000 transactions, four runs | 2.1, 2.0, 1.1 and 1.1 s |
| The same without the listing, run alternately | 1.3, 3.1, 1.2 and 1.0 s |
| 1.85 million keys that read as empty permanently (one run) | 85 s in three passes; invalid |
| 1.67 million keys that catch up after the first pass (one run) | 66 s; valid |

## What remains

No finite test tells a lost write from one that is delayed for longer than `timeouts.reread`. Every run with a lost write pays that timeout.

Keys are swept in groups by time of retirement, and in key order within a group. [The store's entry](reference-storage.md) has the measurements.
