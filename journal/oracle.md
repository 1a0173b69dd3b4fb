# The brute-force oracle

The verifier excludes false anomalies, but only an independent decision procedure can reveal missed ones. A second graph
algorithm would share the checker's theory, so the oracle is operational: it tries every outcome of the indeterminate
transactions, every commit order and every snapshot, and replays the reads. It takes models by name, so it tests the model
table too.

It tolerates two kinds of miss, and counts both: under the snapshot isolation models, histories with two blind unread
appends to one key; under the read-uncommitted models, keys with incompatible orders, which Elle's definition permits.

## What it found

| Checker defect | Example seed | Frequency |
|---|---|---|
| Crash: a G1b proof cited the wrong one of a transaction's two reads of a key | 7902 | 6 in 30,000 |
| Missed lost write: a read that ended before the sweep, but was ranked after it, hid the loss | 4573 | 34 in 30,000 |
| Missed lost write of an indeterminate transaction: only one commit witness was tried | 5102352 | 5 in at most 200,000 |
| Missed G1b, in a run with tiny internal sizes | 16774 | 1 in 40,000 |

## Wrong guesses

- Tiny blocks, several threads and a tiny memory limit were expected to reach the checker's parallel paths. They do not: it
  sizes pages, partitions and threads by the history. Two thirds of the seeds now run with tiny internal sizes, half of
  those as live checks. The last defect above appeared in the first such run.
- The first lost-write rule demanded a report even if a read that may follow the sweep's start contained the element. Either
  answer is right there, and the oracle now accepts both.

`CheckerOracleTest` also wraps the checker in five defects, such as counting timeouts as failures, and requires the
comparison to fail for each.
