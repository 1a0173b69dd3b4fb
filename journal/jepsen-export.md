# Exporting without inventing order

## Problem

Elle takes line order as real-time order, and a Jepsen process has one open invocation at a time. A run only proves an
interval for each transaction, and the intervals of one worker's consecutive transactions overlap.

## Options

| Option | Result |
|---|---|
| Sort by wall time | Rejected on paper: clock skew becomes real-time order |
| Keep process IDs, and move each completion before the worker's next invocation | Rejected on paper. Take workers that run A1, A2 and B1, B2, all overlapping. Any line order with A1 before A2 and B1 before B2 also has A1 before B2 or B1 before A2, and neither is proven |
| A new process ID for every transaction | Sound, but loses all process order |
| Sort by the proven bounds, and give a worker another ID only while its intervals overlap | Chosen. A run of 32 workers with 128 timeouts became 822 processes for 75,611 transactions |

A test compares every pair of transactions before and after the export: the order is exactly the same.

## Sorting in bounded memory

Blocks are nearly sorted, so a priority queue suffices if it knows when an operation is final. The minimum start of all
later blocks would be the exact bound, but one invocation that never completed is in the last block and has no start, and
would hold the whole history in the queue. So a first pass finds such rare transactions, and they enter the queue at once.

## Time filters

A plain cut leaves reads whose elements have no writer, which is a false `garbage-read`. Removing those elements from the
reads would change what was recorded. The export instead adds the appends of those writers.

## Checked and not checked

Clojure's `clojure.edn` and `clojure.data.json`, the readers that elle-cli uses, read the exports of a real run. The export
of a valid run, whole or cut by time, stayed valid under `strong-snapshot-isolation`. Elle itself was not run.
