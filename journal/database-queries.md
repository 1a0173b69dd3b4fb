# Queries and pauses in the databases

## Problem

The shapes `observer`, `index` and `long` need range queries, a covering index and idle transactions from each plugin. A planner that avoids the index tests nothing, and a pause must not stall the other shapes. All runs below shared 16 cores with other work, at load averages of 65 to 170.

## Reaching the index

| Database | Index | What forces it |
|---|---|---|
| PostgreSQL | `(bucket, elements, id)`. `INCLUDE` was rejected, because a failed set-up would lock out older and compatible servers | Sequential and bitmap scans are off. A bitmap scan would return the table's copy of a list |
| MariaDB, MySQL | `(bucket, elements)` | `FORCE INDEX`, also for the primary key, because the secondary index has every column |
| MongoDB | `{bucket, elements, _id}` on a string. An index on an array covers no query | A hint and a projection |
| Reference store | One record for each bucket, with its own copy of each append | |

`QueryPlanTest` reads the plans that each server logged for the plugin's own statements, not an `EXPLAIN` of a copy of them.

The reference store's index record is an ordinary document under a reserved key. A RocksDB column family with an entry for each list would have needed its own versions, checkpoints and transfer.

## Pauses

The reference store's leader keeps no state for a paused transaction. Each step carries the log index of its snapshot, so the snapshot survives a failover, which is the case that `long` is for. A session on the leader would have aborted there. `long-fork` and `lost-write` choose versions that no log index describes, so they declare no pauses.

**Wrong guess:** that `long` cannot block other shapes, because it has its own keys. At MariaDB's SERIALIZABLE, a read of a missing row locks the gap around it, and in a new table that gap is every key. Of three runs with `long`, one committed nothing for 7 s, and another for 11.3 s of its 12 s, so a correct server was `unknown`. Two runs without `long` had no outage. Such reads hold no snapshot that could expire, so the plugin declares pauses only where no read locks.

The same guess was wrong for PostgreSQL's SERIALIZABLE, which keeps the predicate locks of every transaction that overlaps an open one. With the stock `max_connections` of 100, which sizes the lock table, 3,377 of 53,901 transactions failed with "out of shared memory" (53200) at only 1,348 a second. Without `long`, none of 46,870 did. The table belongs to the whole server, and a run cannot enlarge that of an attached one, so this plugin declares no pauses at that level either.

## `external`

The workload is planned before any client program runs, so the test file declares the operations. The program must confirm them too: a client that ran `key-range` as a read would return an empty list, which looks like a result without rows.

## Results

| Run | Transactions | Verdict |
|---|---|---|
| PostgreSQL 18.6, SERIALIZABLE, 3 nodes, 10 minutes, 96 faults, seed 493059842 | 590,306 | Valid |
| MongoDB 8.0, 3 nodes, 10 minutes, 63 faults, seed 706753659 | 140,722 | Valid |
| PostgreSQL 18.6, REPEATABLE READ, `index` alone, checked as serializable | 178,010 | At least 3,481 `G2` and 6,309 `G2-item` |
| `examples/mariadb-read-locks.yaml` | 162,010 | 193 `internal`, and at least 272 `G-single-item` and 58 `G-single` |
| The same with `read-locks: update` | 14,612 | Valid |

## Transaction IDs

PostgreSQL's upsert returns `txid_current()`, and MongoDB's session knows its own ID. In one pair of 15 s runs of `standard`, PostgreSQL's history grew from 12.7 to 15.2 bytes a transaction. MongoDB's took 18.2. MariaDB assigns a GTID only with a binary log, so it records none.
