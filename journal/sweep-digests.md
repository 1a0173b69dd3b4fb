# Digests in the final sweep

The first sections describe the released digests. [The last](#digests-as-compression-of-a-read) describes what replaced them.

## Problem

The verdict should come 15 s after a night's workload. The sweep alone took 26 to 46 s on a fleet, because it recorded five times, compacted and analyzed 340 million elements that the checker already knew. After 2.5 s to heal and settle, and 3 s after the last read, it has 9.5 s for 14 million keys.

## Roofline

CPU times are from the benchmark below, except the checker's, which is from `bin/benchmark live` on a one-core fleet machine before this change.

| Stage | Cores in a night's fleet | Lists: CPU, and least wall time | Digests |
|---|---|---|---|
| The store's reads | 36 | 82 s; 2.3 s | 55 s; 1.5 s |
| Workers | 16 | 72 s; 4.5 s | 43 s; 2.7 s |
| Each recorder, with compaction | 1 | 39 s; 39 s | Nothing for each key |
| Each checker | 1 | 33 s; 33 s | Nothing for each key |

## Options

| Option | Outcome |
|---|---|
| Lossless records with less work for each element | Not built. The recorder and the checker would each have to become four times faster, and no part of compaction is a fifth of its profile (journal/sweep-speed.md). The checker would still visit every archived key, which on 4 GiB is on disk |
| A digest of each sweep transaction | Rejected on paper: it lists its keys, and the checker still visits each |
| A digest of all keys of a range | Rejected on paper: recent keys are in nearly every range, so one lagging node would spoil all its digests |
| A sum of hashes over a range's keys that have no recorded sweep read | Chosen, in "Let digests stand for old lists in the final sweep" |

A sum lets the checker add a key when it archives it and subtract it when it restores it, so no key is visited at the end. Ranges depend on the key's value alone, so a check of an export needs no test configuration. They widen with the key, because only popular slots reach high generations.

The coordinator records the digests, not the workers. A task that runs twice then has one result, and a later digest can replace an earlier one.

A digest needs a complete recorded read. So failed retirement reads are now repeated, and so is the read of a key whose append ended late. In the two fleet runs below, 0 and 2,649 older keys lacked one. The count without those repetitions was not measured.

## Measurements

`bin/benchmark sweep` and `bin/benchmark sweep --lists`, alternately, with all 12 processes on one 8-core machine: 14.07 million keys of 25 elements.

| | Lists | Digests |
|---|---|---|
| Sweep, s | 44.4; 47.0; 47.5 | 13.8; 15.0; 14.5 |
| Each recorder, CPU s | 36 to 41 | 2.7 to 3.4 |

Both use all eight cores. The benchmark's verifier reported 2 differing digests in each of these runs. Its probes append to old keys, which it now records as lists; it was not timed again.

Whole runs of 7 minutes with faults, one each: 800 workers on four 4-core machines, nine 4-core nodes, and one core for each of five recorders, two checkers and the coordinator. Times are in seconds, from `time-to-verdict`.

| Run | Transactions; keys | Heal | Settle | Sweep | Rereads | Seal | Check | Total |
|---|---|---|---|---|---|---|---|---|
| Lists | 33.2 million; 1.32 million | 0.2 | 2.3 | 5.8 | 0.6 | 0.1 | 1.1 | 10.2 |
| Digests | 33.4 million; 1.33 million | 0.2 | 2.3 | 1.5 | 0.6 | 0.2 | 2.8 | 7.5 |
| Digests, `appends-per-key: 2` | 26.1 million; 14.5 million | 0.2 | 3.4 | 3.2 | 1.5 | 0.2 | 2.1 | 10.6 |

The last run has a night's keys, but less than a tenth of its elements and transactions. A whole night was not measured.

## Fixed costs

These were changed together, and not timed one by one.

- The invocation total and the keys without a complete read are fetched while the database settles.
- A sweep task waits for one clock sample instead of four, and a reread for none instead of two. Each takes at least 75 ms.
- A task also goes to another process after 2.5 s without progress, instead of 15 s. In the simulator, a worker that was cut off at the end still cost 4.3 s, because its stall was reported late and then had to last 2.5 s. The first report of a stall now counts.
- Reads of older keys avoid a node after its first failure, instead of its second.

## What remains

- The last check takes 2 to 3 s on one core, against 1.1 s after the slower sweep with lists. It was not profiled.
- Runs with several clusters record every list, because all keys of a later cluster fall into few ranges.

## Why those digests were off by default

They were on above 250,000 keys. A review then found, by reading, three cases in which a run passes with digests and fails with lists:

| Case | Cause | Likely fix |
|---|---|---|
| The reread of a differing range fails once | `Sweeper.readRanges` moves to another node, whose lists clear the digest | Stay on the node, and keep the digest if it does not answer |
| A range was first read on two nodes | `DigestCollector` names only the last | Record the rest of the range as lists after a change of node |
| A read is corrupt only once | The reread is clean | Keep the differing lists on the worker until the digest is matched |

None hides a cycle, or a write that every node lost. But a wrong verdict costs more than 30 s, so `sweep-list-limit` had no default
limit.

## Digests as compression of a read

All three cases have one cause: a differing digest was discarded, and a second read replaced it. Now the worker gets the expected digest first. It holds the lists that it has read, and records either the digest or those lists.

The remaining question was how a check learns which lists a digest denotes, once later records exist.

| Option | Outcome |
|---|---|
| Expand each digest into rows for every check | Rejected on paper: work for each old key. Only the export does it, through a scratch file |
| Repeat the whole check on an expanded history if any digest is outdated | Rejected on paper: minutes on one core after one late record, and the live list of incomplete keys needs an answer too |
| Apply a digest at the rank of its stream lengths | Impossible: blocks of a cold check, and of a second checker, straddle those lengths |
| Compare it with the running sum of its range, and search the history only if they differ | Chosen. The search starts at the first use of a key that a later record names. For a late read of the oldest key, that is the whole history |

Three decisions make the equivalence exact.

- Empty lists are hashed. The released hash skipped them, so "read as empty" and "not read" had one sum. Now a key that the checker has never seen makes its range differ.
- A key is left out if its list has an append of an indeterminate or failed transaction, or a part of a transaction's appends. A digest can then be neither a commit witness under dirty reads nor an intermediate read, so no proof quotes one, whichever model a later check uses.
- The lists of a differing range become transactions of their own, with their own nodes and times. One completion for the range could exceed a batch, and would name one node for reads that two answered.

### Evidence

`DigestEquivalenceTest` records each random run twice, and compares the incomplete keys, the live result, a cold result under other models and another block order, and the text of the export. 5,000 seeds had 20,607 digests, of which 1,835 matched on a stale node, and 2,028 valid, 2,280 invalid and 692 unknown verdicts, with no difference. Its default 600 seeds caught each of nine planted defects, at seeds 0 to 411.

The first version also compared the anomaly types of the cold checks, and seed 172 differed by a G1b. A key with incompatible reads shows further anomalies only along the order that is analyzed first, and the shuffled blocks put the sweep's list before the read that it repeats. The verdicts were equal. The G1b is real, and it is the run with lists that misses it: the sweep's `[30, 31]` has rank 5, before the `[30, 33]` at rank 12 that shows it. That is the checker's stated limit for incompatible reads, not a defect of digests. In 3,000 seeds, two runs differed by a G1b and three by a cycle type, all with `incompatible-order` and equal verdicts. For such runs the cold comparison skips cycles, G1b, `dirty-update` and `lost-update`, and compares the other types.

A synthetic live check on one thread, on a machine with a load of 60 to 80, once each. Times are wall seconds, without JIT warm-up:

| Keys | Computing digests | Listing incomplete keys | Finishing |
|---|---|---|---|
| 1.4 million | 1.2 | 2.1 | 1.1 |
| 14 million | 2.6 | 3.3 | 2.6 |
| 14 million, with a work list of the keys that expect a read instead of a scan of the index | 2.0 | 2.7 | 2.1 |

A profile of the last row has its time in the visits of active and unfinished keys, and none in a scan of the index. A night on a fleet was not measured again.
