# Telling a stale sweep from a lost write

## Problem

A `lost-write` is a committed append that no read from the sweep on contains. Plain snapshot isolation allows a stale snapshot, so a sweep that reads from a lagging replica would report thousands of false lost writes. The sweep has to reread keys that lack something, but a worker process does not know what the other processes committed.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Wait a fixed time before the sweep | None | Kept as `timeouts.settle`, but no fixed time covers a replica that stays behind |
| Each process remembers all its committed appends and reads their keys | About 350 million appends a night in memory, and each key read once for each process | Rejected on paper |
| The checker lists the keys that lack something, and the coordinator orders a second sweep | A new protocol step, and the sweep then depends on a live checker that has caught up | Rejected on paper |
| Commit a marker append, and read its key in every sweep transaction | One more key in a thousand | Chosen |

In a database whose snapshots are prefixes of one commit order, a snapshot with the marker has every append that was acknowledged before it. A result without the marker is reread on the next node, for five transaction timeouts. For databases with independent shards, each process also expects its latest appends: 64 for each worker, and 25,600 in the whole run. The run-wide limit was missing at first. With 10,000 workers, up to 640,000 remembered appends then outnumbered the 250,000 live keys, and the sweep of a three-minute run took 74 s on a one-core leader.

`WorkerProcessTest.sweepRereadsWhatAStaleNodeLacks` runs this against a node that always returns empty lists.

## What remains

A shard that lags behind by more than the settle time, while the marker's shard does not, can still produce a `lost-write` for appends older than the remembered ones. The third option would close that.

Keys are swept in order of retirement, not slot by slot, because neighbouring keys in that order were written at about the same time, which suits both the database's files and the checker's spilled state. The two orders were not measured against each other.
