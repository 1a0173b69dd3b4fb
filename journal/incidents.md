# Incidents

## Problem

On five MongoDB nodes with `w: 1`, three partitions had lost 4,413 appends. The report led with the shortest proof, one append lost in a
crash, and listed seven faults as active, because it took every fault between the write and the sweep's read.

## Decisions

Options marked "tried" were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where | A pure function of the checker's counts and the run log, in `run.incident` | In the checker, which knows no faults |
| Resolution | 1,024 intervals for each group, of which `results.json` shows 128 | 128: 64 s in a night, which spans three faults. A second each: up to 7,200 boxed entries for each node and kind of cycle |
| The fault of a write | The nearest within 2 s, that of the write's own node first | The active one: a crash loses writes that precede it |
| Writes lost long before a crash, as without fsync | Losses without a pause belong to the fault at which they end, unless losses also follow the last fault | A wider margin, which would cover the whole schedule. Extending every fault backwards (tried): continuous losses became 361 incidents |
| An anomaly that needs no fault | One `continuous` incident, if the median part of the run has it away from every fault | An incident for each fault: 360 false leads in a night |
| The parts for that median | As short as gives 5 anomalies on average | Ten parts (tried): 30 failovers in a Jepsen file became one continuous incident |
| A dense schedule | If the margins cover most of the run and nothing is lost, compare the rate between faults with the rate during them | The median alone (tried): the default schedule has almost no second that is 2 s from a fault, so `--bug dirty-read` and `--bug lost-update` each blamed nine faults |
| An incident's period | That of its first type | That of all types (tried): three later cycles turned MongoDB's 3 s of lost writes into 9 s |
| Proofs | After the counts, the caller names up to 16 periods, and the checker proves an example in each | More examples at equal distances, which miss the largest of 360 incidents |
| A cycle in a period | Recount up to 4 pages and take a counted pair, or else search | Only the search (tried): 14 of 24 incidents in three runs had no proof, because the sweep's append and a lost one form a pair that is a minute apart. With the recount, none |
| Keys that the sweep confirms | 32, at equal parts of the missing appends | 8 at equal distances |
| Primaries over time | The nodes that committed other than as a replica, from the workers' counts | Polling `findPrimaries`: more connections to the database under test, and an isolated primary is invisible |
| Errors by kind | In the workers' counts, without conflicts | Decoding the history's error column before the verdict |
| The replay command | The user's arguments and the seed | `--replay RUN`, which needs the directory and omits the overrides |

The report's time origin was the log record of the phase, 68 ms before the schedule's in one run. It is now the schedule's, also in an export, whose first transaction came 3 s later in a run of MongoDB.

## Checks

A separate script counted the lost appends in each export, and gave each to the nearest fault of the export's nemesis operations.
The total and the first incident's fault agreed in all ten runs, which shared an overloaded machine.

| Test | Seeds | Lost appends | In the first incident |
|---|---|---|---|
| `--bug lost-write --rate 500`, 60 s | 81001 to 81005 | 137, 422, 240, 418, 356 | 72, 267, 85, 356, 267 |
| Five MongoDB 8.0 nodes, `w: 1`, 100 s, eight planned partitions, crashes and pauses of the primary | 82001 to 82005 | 42, 1,098, 2,198, 731, 1,423 | 41, 737, 1,643, 712, 1,116 |

Two MongoDB runs skipped a fault. In 81004 the script gave 27 of the first incident's appends to the preceding fault. Every other fault's count was equal.
Of 58 incidents, 4 had no proof. Three of those are losses of at most 3 appends.

## Cost

Grouping synthetic counts of a night, with 360 faults and each type on 9 nodes in every interval, took 225, 91 and 77 ms of CPU for 3 types in
three successive calls, and 482, 278 and 167 ms for 20 types, on one core of a shared machine. An invalid check groups twice, before and after the further
proofs. A valid one has no counts. No whole night was measured, nor the further proofs.

## Findings

`findings` gives each reason of an outcome a kind, a node, a fault and a time. They are still computed by each check, and not stored
before the seal. Coverage reads the workers' counts, which only the checker has. Storing its findings needs a query of the checker and a durable
record before the seal, which delays every verdict, and a rule for a run that is sealed without a checker.

## Left open

- A night whose first page of incomplete keys confirms a loss has no provable loss in later pages.
- Continuous losses that each crash interrupts, with a crash at the very end, look like losses before each crash.
- Anomalies other than lost writes are sampled by their reader, so those that one read reveals share a proof.
