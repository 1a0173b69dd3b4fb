# The bundle of `isoproof explain`

## Problem

A bug report took seven manual steps: choose a proof, export its keys, translate the operations, find the fault, search each node's log, and rebuild the test. On a fleet, the first step was to fetch 7 GB.

## Decisions

Options marked "tried" were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Timelines on a fleet | The checker stores them with its results | A request to a recorder's agent: it needs the coordinator's address, an idle fleet and a history that retention has kept, and fails in a CI artifact |
| How much the checker searches | 5 million transactions: half around the first proof, half around all proofs in the order of their incidents | The whole night, about 13 s of CPU. 20 million (tried), below |
| The time of a log line | Its timestamp, found by binary search | Offsets that agents record each second: redaction moves them, idle agents pay for them, and stored runs have none |
| A timestamp without a zone | The quarter-hour offset that puts all of the node's logs inside the run. If several do, the excerpt says which it assumes | This machine's zone, which is wrong on a laptop that reads a fleet's run. The offset that puts each file's first line at the run's start (tried): a log that was rotated after 50 minutes gave lines that were 45 minutes late |
| Which times | The appends that the proof's sentences cite, and the start and the heal of their fault | The proof's transactions: two incompatible reads quote no writer. The write alone: MongoDB rolls back after the heal |
| Too many lines | The first 10 of each kind, and then those nearest to a write | Ever fewer occurrences of each kind (tried): with `log_statement=all`, that favors the start of the window over the write. A pattern for each database |
| Statements | `StatementFormatter`, which shares its SQL and BSON with the clients | Recording the text in the history. Asking an `external` program, whose command no run stores |
| The test file | Generated from the stored configuration, for one cluster | A copy of the user's file, which has commands, a fleet and no overrides. A shortened run: only an experiment can tell what the bug needs |
| A proof of long lists | gzip above 1 MB: 9.2 MB became 2.2 MB | Leaving out uncited reads, after which the proof no longer matches the history |
| An existing directory | Refused unless empty | Replacing an earlier bundle, to which the user has added notes |

The sweep rereads an incomplete key on each node until its timeout. Those reads were over 300 of the rows of the first real timeline, so a node's repeated result is left out.

## Cost before the verdict

Storing the timelines of random reads in a generated history of 360 million transactions, in seconds of CPU with 2 threads, on a machine with a load average of about 100. One run each; it overlaps with writing the report, and only a fleet run with a proof pays it.

| Transactions searched | 10 proofs | 100 proofs |
|---|---|---|
| 20 million | 2.9 | 6.5 |
| 5 million | 1.4 | 2.2 |

The guess was that reading the key dictionaries would dominate. It was a fifth: most time goes to decoding the blocks that have a key, twice.

## Cost of the command

Half of the first profile was `Long.toString`: a negative key, and any key of the live checker's history, was compared by its name. A sixth saved each block's row order, which a scan of keys does not need. Without both, the CPU time fell from 23 s to 15.5 s on the loaded machine. They were not timed separately.

With 360 million generated transactions and five logs of 0.9 GB, all in memory, three calls took 19.5, 14.0 and 8.8 s, with 21 s of CPU each, on 17 cores of a machine with a load average of about 100. The bundle had 3.2 MB, and none of the secrets planted in the logs. The aim of 10 s is not shown: no quiet machine was measured, nor a cold disk. A fleet's bundle reads no history.

## Checks

| Test | Seeds | In each bundle's logs |
|---|---|---|
| Five MongoDB 8.0 nodes, `w: 1`, eight faults of the primary | 92001 to 92005 | The step-down, `Transition to ROLLBACK` and `Rollback summary` of the node that lost the writes, and another node's election |
| `--bug lost-write --rate 300` | 91001 to 91005 | The new leader's election, and the isolated node learning of it |

The five `statements.js` ran in the legacy `mongo` shell against MongoDB 8.0, and wrote the expected lists. The `test.yaml` of 92002 lost 758 appends in the same fault as the original's 673. A PostgreSQL run with secrets in the environment, a URL and a server argument, all in its `log_line_prefix`, left none in the bundle.
