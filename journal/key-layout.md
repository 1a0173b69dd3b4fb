# Key layout

## Problem

A key was `generation × slots + slot`. Under Zipf, the most popular slot's generations advance 1,600 times as fast as the least
popular one's, so the keys of one moment were spread over the whole table. That had two costs.

- The sweep reads in key order, which was random access to a heap. A night extrapolated to 40 s on PostgreSQL and 6 minutes on MongoDB.
- High generations belong to few slots, so digest ranges were nearly empty: 28 keys each in a cell of ten clusters.

Keys that only ascend would put all load on one shard of a range-sharded database. Queries will also need a bucket of about 16 keys,
which rotates as a unit, to be one key range.

## Options

The standard shape with 400 workers, after 100 million invocations: 3.9 million lists of 32 elements, inserted in the order of their
retirement. Each row of the table reads them all by primary key, 1,000 keys a query, after a restart of the server. Both databases have
their default cache of 128 MiB. The heap has 79,760 pages.

| Numbers | Order of the reads | PostgreSQL 18: heap pages; index pages | MariaDB 10.11: pages | Server CPU s: PostgreSQL; MariaDB |
|---|---|---|---|---|
| Old | Key, as released | 2,955,091; 16,916 | 47,282 to 51,743 | 30.4, 30.6; 13.5, 11.7 |
| Old | Retirement | 79,720; 23,954 | 818,169 to 838,602 | 20.6, 21.7; 21.8, 20.9 |
| Old | Retirement, sorted in groups of 100,000 | 79,720; 48,523 | 379,843 | 18.9, 20.6; 12.2, 12.0 |
| Lanes | Key | 790,941; 15,653 | 55,632 | 12.3, 11.2; 11.8, 11.7 |
| **Lanes** | **Ranges by time, across the lanes** | **79,997; 15,678** | **55,665** | 8.9, 11.4; 10.7, 13.8 |

Pages are `pg_statio_user_tables` and `Innodb_pages_read`, which do not depend on the machine's load. The CPU times are two runs on a
busy machine, and only indicate the order. The client's cost is not included.

- With the old numbers, no order suits both storages: retirement order reads 16 times the pages of a clustered table.
- Lanes alone are not enough, which was a wrong guess. A heap page holds rows of every lane, so reading lane after lane reads each page
  ten times. The sweep therefore takes one range of each lane in turn.
- Loading MariaDB read 4,947 pages instead of 118,711, and wrote 58,311 instead of 233,212. Its file is 17% larger. The cause was not
  examined.

## The layout

`KeyLayout` gives each shape one key space or more. Counted from the cluster's first key, a key has the decimal digits `SSLPPPPPPPPP`:
60 plus the key space, the lane, and the position.

A key space has ten lanes, each a run of slots with a tenth of the load. The default rotation has six key spaces, so 60 lanes.
More lanes would leave more ranges partly filled, because each lane ends in one.

Slots of a lane still differ in lifetime, and `live-keys` and `key-distribution` had to keep their exact meaning.

| Position of a generation | Outcome |
|---|---|
| `generation × slots of the lane + slot` | Rejected on paper: lifetimes that differ by 20% drift apart by 20% of the run |
| Its rank among all births in the lane | Dense, but a sum over the slots for every micro-operation |
| By the period of its retirement | Rejected on paper: with `exponential`, a live key retires after 2^60 invocations, and its number overflows |
| By the period of its birth, with a fixed number of positions for each slot | Chosen: two divisions, and at least 80% of positions are used |

## Ranges

A range depends on the key alone, because an export has no configuration and the checker sums ranges before it sees a digest. The old
ranges widen with the key, so they would hold a whole lane. The lanes therefore lie above 6 × 10^11, where ranges have 2,000 keys: two
full transactions of the sweep. Lower keys keep their ranges, so stored histories open as before. An old run reached that number only
with about ten million live keys and 200 million transactions. Its digests there would not match, which gives `unknown`.

| Run | Old: keys in a range | Lanes |
|---|---|---|
| One cluster, 400 workers, 3.9 million keys | 657 | 1,772 |
| Ten clusters, 1,000 workers, 700,000 keys | 28, on a fleet | 1,540; 1,114 with the rotation |

The price is keys of twelve digits in proofs. Markers already needed 40 bits, and the keys of 8,192 clusters stay below 2^53.

## Cost to the history and the checker

`bin/benchmark check --transactions 20m` generates the same transactions under both numberings. The history grows by 0.75%, from
285.8 to 288.0 MB. One checker build with four threads took 21.5 and 19.9 s of CPU for the old numbers, and 20.7 and 21.6 s for the
lanes, alternately on a busy machine. Its maps and partitions hash the keys.
