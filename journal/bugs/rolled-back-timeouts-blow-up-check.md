# Rolled-back timeouts multiplied the time of a check

**Found by** an independent test of the checker.

**How it showed.** 5,000 timed-out appends were read, and then rolled back before the sweep. `check --all-models`, the default for runs, gave no verdict in 120 s.

**Cause.** For each such append, `ProofCollector` searched the history for a witness of its commit, which decoded at least one block. The verdict for `read-uncommitted` needs a witness in the sweep. None existed, so the search never ended early.

**Fix.** `MissingAppendResolver` collects the witnesses of all such appends in one parallel pass over the blocks.

`check --all-models` on imported histories, three alternating runs on four cores of a shared machine, JVM start included:

| Transactions | Rolled-back timeouts | Model | Wall time | CPU time |
|---|---|---|---|---|
| 301,000 | 5,000 | `snapshot-isolation` | 1.6 to 2.2 s | 3.7 to 5.3 s |
| 3,010,000 | 50,000 | `snapshot-isolation` | 3.3 to 5.0 s | 9.4 to 13.6 s |
| 301,000 | 5,000 | `read-uncommitted` | 1.3 to 2.1 s | 3.2 to 5.1 s |
| 3,010,000 | 50,000 | `read-uncommitted` | 3.8 to 5.8 s | 11.2 to 15.3 s |

**Test.** `RolledBackTimeoutTest` counts decoded blocks.
