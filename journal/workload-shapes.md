# Workload shapes

## Problem

With the nightly shape, PostgreSQL 12.3 was `valid` after 1.5 million transactions, although four hot keys show its write skew in
seconds. The default never found PostgreSQL's long fork. Each example was tuned to a bug that was already known. A throwaway client
that rotated three shapes every 2 s found 53 long forks a minute, and 3 if it mixed the shapes for each transaction.

## One clock for turns, another for keys

Turns should last seconds, but keys retire by the total of recorded invocations, from which the sweep also derives which keys exist.
Only the last option was built.

| Option | Outcome |
|---|---|
| Turns of a number of invocations | Everything is a function of one total. But without a `rate`, a turn lasts 0.1 s or a minute, and a shape that deadlocks takes nearly all of the time |
| Turns by time, and every shape's keys retire with the one total | Four times the keys, three quarters of them never written. The sweep would read them all, or depend on the checker to know the others |
| Turns by time, on one shared sequence of keys | No shape has its own keys or list length, and a key does not name its shape |
| The coordinator announces each turn's first total | Workers must go on without a coordinator |
| **Turns by time, and recorders count each key space's invocations** | Chosen. A shape's keys stand still between its turns, and shapes can also run side by side |

A writer reports its counts with each batch, and recorders exchange and save them as they do the total. The stored formats of batches
are unchanged, so after a restart of all recorders the key space of a dead writer's last invocations is unknown. The sweep adds those
to every key space, which keeps its bound.

The time is the workload's clock, which every worker process gets with its start and a successor inherits. Order and lengths come from
the seed. With a fixed order, a fault every 10 s would always hit the same shape.

## The shapes

- A group has consecutive workers. With every n-th worker, a group would use one node whenever the node count divides n.
- `random` cannot change a key space's rate of retirement for a turn, so it has three, with 8, 32 and 128 invocations a key. It varies
  contention by using only the keys that retire next, which leaves the lists' length unchanged.
- `hot` and `observer` have 16 appends a key. No other value was tried: shorter lists would exceed 1.5 times the former keys.

The first version had one turn of each shape in a round, and let `random` use as few keys as a transaction has operations. The second
has two turns of `standard`, and at least four keys an operation. Both changes were made together.

| `examples/nightly.yaml --duration 80s`, 32 idle cores, three runs | First version | Second |
|---|---|---|
| Transactions a second | 37,455 (the host was contended); 51,024; 50,985 | 51,004; 51,020; 51,012 |
| Committed | 65.5%; 67.3%; 66.0% | 70.8%; 67.5%; 69.8% |
| Conflicts of `random` | 33 to 43% | 23 to 40% |
| Bytes a transaction | 13.1 to 13.9 | 13.0 to 14.3 |
| Transactions a key, live keys included | 15.1 to 17.9 | 16.9 to 18.0 |

The standard shape alone commits 77%, with 14.4 bytes, and would have 24.1 transactions a key in such a run. A wrong guess was that
`observer` has no conflicts: under first-committer-wins, 20% of its transactions fail.

## What it finds

`--fail-fast` without a `workload` section, five random seeds each. The figure is the workload's duration, which includes the live
checker's delay of several seconds. Up to three of these runs shared 32 cores.

| Bug | Workers | Seconds | Shape of the first proof |
|---|---|---|---|
| PostgreSQL 12.3, write skew | 32 | 7.5, 10.1, 10.2, 12.2, 14.4 | `hot` |
| | 400 | 17.4, 17.7, 21.7, 27.7, and the whole 30 | `hot` |
| PostgreSQL 18 replicas, long fork | 32 | 11.2, 11.5, 13.3, 14.6, 15.8 | `observer` |
| | 400 | 15.8, 16.0, 33.9, 35.0, and the whole 60 | `observer` |
| MariaDB, lost update | 32 | 10.2 to 12.3, after 17,000 to 25,000 transactions | `hot`, `standard` |
| The same with the former default, alone on the machine | 32 | 8.1 to 9.9, after 84,000 to 114,000 | |

The MongoDB runs shared a machine with a load of 50 to 500, so they only indicate the order. Seeds are 1 to 5. The machine ran out
of memory during the second version's fifth runs: `mongodb-weak` then ended `unknown` after 12 transactions, and is left out.

| Bug | `standard` alone | First version | Second |
|---|---|---|---|
| `mongodb-weak` | 15.8, 13.2, 12.9, 26.2 | Not run | 19.1, 12.7, 12.7, 18.4 |
| MongoDB 4.2.6, with `timeout: 15s` | 17.9, 31.8, 63.0, 47.5, 28.5 | None in 120, 96.4, 54.9, 49.2, 83.3 | 51.3, 37.7, 64.7, 16.9, none in 120 |

The rotation finds MongoDB 4.2.6's bug later. It needs a commit on two shards at the moment of a failover: `hot` commits little, and
`observer` writes one key. Any division of the time loses some of those moments, so that example keeps `shapes: standard`.

## Queries, `index` and `long`

- A plugin must know a key's table from the key alone, also in the sweep. Key spaces of their own at the end of the numbering would have
  put 40 totals into every acknowledgement, so the index table has the upper half of each lane instead.
- `index` has 8 appends a key and 70% reads. On paper, 4 appends and 50% reads would have exceeded 1.5 times the former keys.
- `long` takes one worker of each ten, at a varying offset: every tenth worker would use one node of 2, 5 or 10. Its pausing workers choose
  keys without lookahead, and its writers run 10 transactions a second, because a key must still be live when the snapshot begins.

These runs shared 16 cores with a load of 60 to 100, so they committed several times less than the runs above. Seeds are 9101 to 9105.

| Bug, with 32 workers | Seconds | Transactions | Shapes of the proofs |
|---|---|---|---|
| PostgreSQL 12.3, write skew | 10.8, 29.1, 22.1, 10.0, 12.9 | 19,000 to 78,000 | `hot`, and twice `index` too |
| PostgreSQL 18 replicas, long fork | 18.8, 24.3, 18.9, 14.2, 10.3 | 19,000 to 65,000 | `observer`, and once `index` too |

With 400 workers and one seed, the long fork took 19.3 s. PostgreSQL 12.3 was `valid` after 60 s and 325,604 transactions: a miss. That run
had `long`, which [exhausts PostgreSQL's predicate locks](database-queries.md#pauses) and no longer runs at SERIALIZABLE. This is the likely
cause, but that seed was not repeated. The runs below followed the change, with seeds from 7731, on 16 cores with a load of 70 to 250.

| Bug | Seconds | With `standard` alone |
|---|---|---|
| PostgreSQL 12.3, 400 workers | 18.3, 14.9, 15.7, 26.8, 15.4 | |
| PostgreSQL 18 replicas, 400 workers | None in 60 (284,287 transactions), 39.0, 28.2, 45.4, 21.2 | |
| MariaDB | 11.8, 13.4, 11.0, 13.3 | 11.0, 11.4, 11.1 |
| `mongodb-weak` | The whole 30, 15.5 | 19.9 |

One run of `examples/nightly.yaml --duration 72s` there reached 34,716 transactions a second. 70.2% committed, each took 13.4 bytes, and it
had 149,382 keys: 1.39 times what the standard shape alone is computed to have. `index` had 16% conflicts, `hot` 50% and `random` 46%.
