# Reference store: deliberate bugs

## Problem

Each bug must show its own anomaly in every 60 s run, must be able to fire once in millions of
transactions, and must not put branches into the correct code.

## Design

A bug is a subclass of the transaction executor that overrides single steps. A plain probability check
would spend most firings on transactions that the defect leaves unchanged, so a transaction only sets a
trigger, and the next one that can be affected consumes it. With `lost-update` at a probability of
3e-6, a run of 1,884,323 transactions (5.7 expected firings) gave 8 proofs, all `G-single-item`: the
name `lost-update` needs both writers to have read the key.

## What failed

- **Long fork without staleness.** First, each of two sites saw its own commits during the few
  milliseconds of their replication. That violates no real-time order, but a default run of 170,230
  transactions showed only `G-nonadjacent-item-process`. Now sites see each other's commits 500 ms late,
  and `G-nonadjacent-item` was proven after 12 s. The cost is about 40% aborts, and `-process` and
  `-realtime` cycles beside it.
- **An unexpected `lost-write` under `dirty-read`** looked like a durability bug of the store. The proof
  showed an aborted transaction whose reply was lost in a failover. A dirty read saw one of its appends,
  which makes it committed for any observer, and its other append was missing. The report is right.

## Bugs of queries and pauses

`phantom` and `stale-index` could both be an old snapshot for queries. But a bucket can retire within the staleness, so both would show only missing rows. `stale-index` therefore inserts each row at once, and delays only its later appends. Neither changes a key that the reader appends to, which would add `incompatible-order`.

Each ran for 30 s at 2,000 transactions a second, with the default shapes and faults. Cycle counts are lower bounds.

| Bug | `internal` | Cycles without process or real-time edges |
|---|---|---|
| `phantom` | 466 | 522 `G-single`, 1 `G-nonadjacent` |
| `stale-index` | 424 | 369 `G-single-item`, 2 others |
| `expired-snapshot` | 10 | 2 `G-single-item` |

## Tests of a fixed length

The tests of `lost-update` and `read-skew` ran for 5 s, and failed on 2 cores. Separate scripts searched the exports for the anomaly itself. The checker reported
`lost-update` exactly when a pair of such transactions existed (64 runs), and `G-single-item` exactly when such a cycle did (12 runs on one busy core, of which 3 had one). So
the tests were wrong: a slow machine commits 400 to 1,000 transactions in that time.

**Wrong guess:** that 16 keys and 10 s are enough. With `read-skew`, 3 of 6 such runs still had no cycle. The tests now run [a fixed number of transactions](test-reliability.md).

## `lost-write` on two cores

With replication deferred by 10 ms, 7 of 16 short runs on two busy cores lost nothing at either leader crash: they were valid, with
no unread append. Slow clients often had no request inside that window. At probability 1, where no client waits for replication,
the delay is now 250 ms, and 16 of 16 concurrent runs proved a lost write.
