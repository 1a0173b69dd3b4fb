# From the end of the sweep to the verdict

## Problem

The target is 5 s at 360 million transactions. The first live checker took 5.1 to 11.9 s on 8 threads of a busy machine, and
70 s in a fleet night, on a recorder's single core with 4 GiB. That night was not profiled, so the causes below come from the code
and from replays.

| Work that grew with the history | Change |
|---|---|
| The sweep's 14 million wr edges share one page, which every round rebuilt and scanned | Edges from ok transactions in earlier pages go into immutable parts |
| Where a retirement read failed, the sweep adds edges to an old page, which is then rebuilt and searched | Those edges are predicted when the key is archived. A right prediction changes no page |
| Each sweep read wrote to its key's summary, mostly in a scratch file | The reader is in spare bits of the index, which has its own memory. Summaries take 1 byte an element instead of 2 |
| Blocks waited 3.5 s for clock samples, so a tenth of the sweep came after its end | In the sweep, blocks are analyzed at once without times, and retimed later |
| One late clock sample, or one batch past the seal, caused a whole cold check: 337 s on one core | Only the affected blocks are retimed. Batches without records are tolerated |
| Every key with an unread indeterminate append was restored at the end | Its summary lists the writers, and it is restored only if one committed |
| The report opened every segment for control records | Empty sections are recognized by their length |
| Scratch files were freed before the result was returned | The process frees them by exiting |
| Proofs and reports ran in code that had never run | They are computed and discarded about 20 times a night |

## Roofline

The sweep has 14 million keys and 340 million elements. Decoding and comparing at an estimated 5 ns an element, and two cache
misses a key, give a floor of about 4 s on one core, which fits inside a 30 s sweep. Measured, decoding and analysis take 7 s.
After the sweep there remain two scans of the 350 MB index (0.04 s each at memory bandwidth; 0.2 s each measured, with the keys
that they select), the check of the seal against all summaries (0.15 s), proofs (0.1 s) and the report (0.25 s).

A recorder on the same core needs about 28 s of CPU to store the sweep. Whatever part of the two sums exceeds the sweep's own
duration delays the verdict, and no change to the checker alone removes that.

## Results

360 million transactions, a 30 s sweep, a dedicated machine:

| Version | Cores | Seconds | Note |
|---|---|---|---|
| Before | 8 | 2.06 | One run. In process, with no list of incomplete keys and no report |
| All changes but the early analysis of sweep blocks | 8 | 1.07 | One run, with huge pages |
| The same | 1 | 2.56 | One run, with huge pages. 1.4 s were the blocks that waited |
| All changes | 4 | 1.14 to 1.26 | |
| The same | 1 | 2.07 to 2.34 | |

So most of the old 5.1 s was other load on the machine. No run in the table limited the page cache.

On a real one-core VM with 4 GiB, two replays took 17.8 and 18.5 s. Thread dumps of the second show 7 s of sweep blocks that
were still waiting, and 8 s in the final depth-first search; an interim search had taken 6 s. The likely cause is that the
sweep's reads have edges from indeterminate writers all over the run, and the search reads each one's predecessors from disk.
Keeping those lists in memory has not been tried.

Each change removed by itself, at 120 million, with a 10 s sweep, on one core of a heavily loaded machine. There is one run of
each, and the load varied, so only the large differences count.

| Variant | Seconds | CPU seconds from the sweep on |
|---|---|---|
| All changes | 1.7 | 5.8 |
| No immutable parts | 9.3 | 7.5 |
| No prediction | 4.8 | 10.7 |
| Sweep blocks wait for their samples | 4.5 | 6.7 |
| No warm-up | 3.3 | 7.8 |

In `isoproof run --duration 15s`, the verdict came 1.09 to 1.17 s after the sweep and now comes after 0.56 to 0.64 s. The exit
moved from 2.7 to 1.2 s. A JVM's exit waits 300 ms for a thread that is blocked in a native read, and several such exits ran in
sequence. The coordinator and its supervisor now close their input first, and the checker stops together with the recorders.

## What failed, and wrong guesses

- The first version with these changes still took 21 s on one loaded core. It searched after every block of the sweep, and each
  search followed edges to indeterminate writers all over the run. Searches now take at most a fifth of the sweep's time.
- Polling without a pause spent a sixth of the checker's time on listing the segment files.
- A pause that began before the sweep could outlast it. The sweep's first block now ends the pause.
- A predicted edge can close a cycle that does not exist, and provisional times can make a cycle seem minimal when it is not. Random
  histories found the second at once. Interim candidates that give no verified proof are skipped; final ones are still errors.
- Retiming a block only when its stream had a later block missed the rows of dead workers. At the seal, every provisional block is
  retimed.

Rejected on paper:
- A hash in place of each archived list would fit in memory, but makes the verdict probabilistic.
- Searching only around a late edge needs a second search algorithm, and its budgets would differ from the cold check's.
- Retrying failed retirement reads does not help with stale reads or dead workers.

## What remains

- Huge pages. The one-core run with them used 11.7 s of CPU from the sweep on, and later runs without them 17 to 19 s, but those
  also shared the machine with five other checkers. Agents do not enable them, because their effect on a recorder that shares the
  core is not measured.
- Wrong predictions still cost a page each. With 10% stale snapshots, they took 2 s after the seal at only 10 million transactions.
- A checker that restarts late in the run needs over 3 minutes of one core to catch up.

## The final check of a night takes 87 s

On `eb35478`, a valid night of 367 million transactions got its verdict after 104 s, against 63 s on `2bde166`. Digests cut the sweep from 54 s to
6.5 s, but the final check took 87 s. Runs of 24 million take 1.8 s there, so only a night showed it.

Four stack samples from the two checkers, 60 to 80 s into the check, were in `visitAllKeys`. The two that showed the caller named
`Inference.linkCommittedWriters`. That pass loads every archived
key. `CheckPipeline.collectFinalProofs` runs it if any reported model permits dirty reads and `mayHaveWriteCycles()` holds, although the run asked
only for snapshot isolation. No profile covers the first minute.

Settling also took 6.9 s instead of 2 s, probably waiting for the checker's digests.

## Work lists for the end of a night

A valid night reaches that pass only through pages that exceed their search budget. No replay had such a page. The benchmark also had
no digests, and its page cache held every scratch file, while a 4 GiB machine keeps about 70% of a night's key summaries on disk.

| Work at the end | Change | Its own gain |
|---|---|---|
| Two visits of every key | They visit the list of irregular keys: those with a version whose writer is not ok, or without an order | Most of the verdict's 5 s in the first table row |
| A disk read for each key that a digest leaves out | The records of listed keys have a pool of their own, a twentieth of the off-heap state | Major faults while computing digests, with 100 million transactions: 3,108 before, with some catch-up, and 0 after |
| Group searches of pages over their budget, once for each type | They run during the night, widest type first, and are kept until a visited page changes. An acyclic group also rules out the pass above | Not timed: no replay has such pages |
| The sweep's blocks waited 2 s for a segment and 3.5 s for clock samples | After the first request, the reader waits 0.2 s, and blocks are analyzed without times | With the next row, most of the 1 s in the second table row |
| Three passes over the active keys, and two decodings of all digests | Complete keys are archived during the sweep. Digests are decoded as they arrive, and matched again only after a new transaction | |
| A late record on a digested key read the history from the key's first use | It reads the block of the key's longest workload read, and the sweep | Not timed |
| A disk read for each key of a dead worker's open invocations | Those keys are loaded during the sweep | Major faults while listing incomplete keys, with 100 dead workers and `-XX:MaxRAM=900m`: 92 before, 1 after |
| Counting a set of ranks scanned its bits | A running count | Not timed |

`bin/benchmark live`, with the checker on one core of a loaded machine, `-XX:MaxRAM=4g`, and its scratch files evicted from the page
cache before the digests. Old and new alternated. The last change but one is not included. Times are CPU seconds; wall time was up to twice that.

| History | Version | Digests | Incomplete keys | Verdict and report |
|---|---|---|---|---|
| `--transactions 6m --appends-per-key 2 --timeout-fraction 0.004 --plant G1c,lost-update` | Old | 1.6; 1.5; 1.9 | 2.3; 3.0; 2.6 | 7.6; 5.9; 6.4 |
| | New | 1.1; 1.3; 1.1 | 0.9; 0.6; 0.6 | 1.8; 1.2; 1.4 |
| A recorded run with 26 faults: 9 million transactions, 1.4 million keys | Old | 1.0; 1.1; 1.2 | 1.5; 1.5; 1.7 | 1.6; 1.7; 1.5 |
| | New | 1.0; 1.0; 1.0 | 0.5; 0.4; 0.6 | 1.1; 0.8; 1.2 |

The checker's CPU time during the sweep rose by 1 to 2 s. A replay of 360 million was abandoned, because generating it was too slow.

A fleet night of 452 million, without the shorter wait of the reader and the early loading of keys, settled in 3.6 s, listed its
incomplete keys in 5.5 s and had its verdict 4.1 s after the seal. All its workers had been restarted 10 minutes earlier. It was not profiled.

A repeat with 462 million listed its incomplete keys in 15.9 s and had its verdict after 4.9 s more, with 60,000 major page faults. A
flight recording of the checker that answered shows where:

| Seconds | Work |
|---|---|
| About 25 | Sweep reads of old keys, recorded as lists. 13 s of it are page faults on their summaries, taken one at a time |
| 2 | Matching the digests, and loading the keys of open invocations |
| 2 | Retiming, matching again and finishing keys, after the seal |
| 2 | Rebuilding and searching pages again, probably those that the open invocations change |

So many ranges had no matching digest, which would also explain the sweep's 15 s. The likely cause is the restart of all workers: a key
that only an open invocation names is unknown to the checker, and makes its whole range differ. Digests now leave out the keys of open
invocations. Neither the cause nor the gain is confirmed on a fleet. Requesting a batch's summaries from the disk together is not tried.

Wrong guesses:
- Archiving the complete keys at the sweep's first block put that work after the last read, because the block itself came late. The
  request for digests is the earlier signal.
- Keys that expect their retirement read might have filled the new pool. In the recorded run they are 0.2% of all keys.

What still grows after the last read: matching the digests costs about 2 µs for each key that they leave out, so it grows with the
committed indeterminate transactions. A dead worker's open invocations rebuild old pages at the seal. A late workload read that
extends a digested key still reads the history from that key's first use.
