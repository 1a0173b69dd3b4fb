# Auditing the promises

## Problem

Most tests compare the history with what the recorders stored, so an error that both share goes unnoticed. The audit needs evidence from outside the recording path. It was written separately from the code that it checks.

## Options

| Question | Options | Choice |
|---|---|---|
| Where to observe clients | A proxy in front of the database, or a wrapping plugin | The plugin. It needs no knowledge of the wire protocol, and its call ID reaches the history as the database transaction ID |
| Which completions were acknowledged | The workers' own counts, or inference | Inference. If call i + lookahead + 1 started, the completion of call i was recorded. The counts come from the code under test |
| Whether the intent precedes the effect | Compare timestamps, or hold the step open | Pause a majority for longer than a fault period. A poll every 50 ms cannot order events that are 1 ms apart |

## Planted defects

Each was compiled into a copy of the product and run once under the short form, with seed 1.

| Defect | Reported as |
|---|---|
| A worker does not wait for its invocation's acknowledgement | P1, 2,503 violations |
| One recorder's acknowledgement counts as a majority | P1, 598 |
| A worker keeps its process after an indeterminate result | P2, 48 |
| A transaction's latest end is the sample before it | P3, 3,679 |
| A fault is applied without waiting for its record | P4, 2 |
| The reader reports no gap | P5: `valid` without a segment |

The audit first asserted the run's exit code, which hid the broken promise behind `garbage-read` or "no checker finished". It now checks the promises first.

## Findings

Single failures showed no violation. Both wrong verdicts needed an outage of all processes, and both were suspected from reading the code before any check covered them.

1. **A database that lost all its data was valid**, with 1,636 of 1,642 appends unread. No message chain crosses the outage, so no append provably preceded the sweep, and the checker dropped them silently. The first fix gave `unknown`. [Relayed readings](real-time-timeline.md#crossing-an-outage-of-all-processes) now prove the loss.
2. **The sweep skipped 278 keys.** Recorders saved their invocation counts every 30 s and otherwise relearned them from live workers. Without those, the total fell, and the sweep derives its keys from the total.
3. **Low disk space always gave `unknown`.** The coordinator skipped the sweep, although recorders accept batches for seven eighths of the remaining space. The test had been changed to expect that; it expects a valid run again.

## Wrong guesses

- The audit took a thread for a worker. The commit probe and the sweep's marker are two sessions on one thread, which looked like a worker that changes process. Identifying a probe by its client was wrong too, because an aborted probe reconnects. Probes are now exempt from that one check.
- It counted each stopped node as a pause. A crash also stops the process tree before it kills it. An effect now needs a matching fault that was not yet healed.
- A false `lost-write` was expected from `long-fork` with a lag of 2 s and `timeouts.settle: 1ms`. Three runs were valid: the sweep's rereads waited out the lag.
- Killing the coordinator or the agent during the seal, or the coordinator after the check, was expected to lose the verdict. All three runs ended valid.
- The minimality check first tried one `wr`, `rw` or process chord at a time. That is weaker than the proof format's definition: it missed `ww`, `snapshot-ww` and real-time chords and cycles of several chords, and let any quoted read exempt a key. It now derives every edge of the definition and enumerates the shorter cycles. A second reading found it weaker in one respect: it takes process edges from the proof's own process IDs and ranks, as the format does, so a proof that misquoted them could hide a chord. The audit now compares both with the history, whose processes P2 ties to the workers.

## The second audit: shapes, new faults, cells and results

The first audit ran one shape without queries, three kinds of fault, one cluster and one machine. `bin/audit` adds eight scenarios. CI runs none of them, because each needs root and minutes of several cores. In CI, only `promisesHoldWhileEachRoleFails` changed its workload, to the default rotation.

### Promises

| Promise | Scenario | Evidence |
|---|---|---|
| P1 to P3 with queries, missing rows and `long` transactions | All eight | The journals, which now have each read's kind of query, and the sweep's scans |
| P4, logged before applied, for `power-loss`, `disk-stall`, `disk-full`, `disk-error`, `delay`, `bandwidth`, `step-down`, `remove-member`, `wipe` and two users' kinds | `noKindIsApplied...`; in a cell, three of them in `faultsAreLoggedFirst...` | A majority is paused from 6 s before each due time to 3 s after it, and is then killed. The test asserts that each due time was in that outage, and that each effect was observed |
| P4, healed or stuck, for 16 kinds with `concurrency: 2` | `...ConcurrentFaultsOfEveryKind`, `...TheRootAndEachCellsCoordinatorAreLost` | No effect outlasts its reported heal. Each fault that is reported as effective was observed. No process, rule, mount, loop device or marker remains |
| A failed heal gives exit code 3, and `heal` ends it later | `faultWhoseHealFails...` | The fault's marker, across kills of the agent and the coordinator |
| `heal` undoes six open faults after the harness is killed | `healUndoesEachKind...` | The same, and the sweep |
| Cells survive the root, a destroyed coordinator machine with an erased recorder, and a disconnected one | `...TheRootAndEachCellsCoordinatorAreLost` | Each cell's journals. Machines are network and mount namespaces on a bridge |
| Readers' digests are reads that happened, on every node that passed | `faultsAreLoggedFirst...` | The readers' journals |
| Counts, incidents and each cluster's outcome; merged totals | `countsAndOutcomes...`, and all others but the stuck one | `AnomalyCounter` counts `lost-write`, `G1a`, `incompatible-order`, `lost-update`, `internal` and stale reads in the journals. Exact counts must be equal |
| A known anomaly hides no other bug | `knownAnomaliesHideNoOtherBug` | Five clusters have the declared bug, and four of them also `phantom`, `stale-index`, `read-skew` or `expired-snapshot` |
| A gap gives `unknown`, also beside known anomalies, and only in its own cell | All local ones, `faultsAreLoggedFirst...` | A deleted segment |

Not checked: counts of cycles and by node; `max-rate` and `fault` of a declaration; a second bug that fires once; `clock-offset`, `upgrade` and `move-chunk`; real databases and external programs; relays; a recorder's replacement; a machine that stays lost; real reboots and a recorder's unsynced writes; the size of a delay or a bandwidth; whether a wipe emptied the directory; campaigns, `explain` and secrets. Other tests cover these.

### Runs

They shared 8 cores with other work, at a load average near 200, so the times are only hints. The whole command took 17 minutes there, with three tests at a time. Three of its 55 tests failed through errors of the audit, which are under "Wrong guesses". Each was repeated after its fix.

| Scenario, with seed 1 | Calls | Observed effects | Failures of the harness |
|---|---|---|---|
| Concurrent faults of every kind | 82,252 | 49 | All 13 of `FailureInjector` |
| No kind before a majority | 107,684 | 21 | Three outages of a majority, each with an erased minority and a killed worker |
| Stuck fault | 20,120 | 4 | The agent, the coordinator |
| `heal` after the kill | 19,454 | 9 | Every process of the harness |
| Counts and outcomes | 100,326 | 16 | Six kinds of kill. The counts were equal: 2,204 `lost-write`, 595 `incompatible-order`, 420 `G1a`, 18 `internal` and 7 `lost-update` |
| Known anomalies | 90,042 | 29 | The checker, a worker |
| Cells without the root | 165,128 | 67 | The root, one destroyed and one disconnected machine, an outage of a majority, a rollback, two workers |
| Cells with readers | 182,743 | 24 | An outage of a majority, and a worker in the sweep. 165 digests and 127 lost writes matched |

### Planted defects

| Defect | Reported as |
|---|---|
| The coordinator applies a fault without waiting for its record | P4, 14 violations in `noKindIsApplied...` |
| A worker records an index query as reads by key | P2, 1,237 violations |

`ResultsAuditTest` and `FaultAuditTest` alter the results for each new check.

### Findings

No run lost data or gave a wrong outcome, count or proof.

1. **The sweep's comparison of an index with its table is not recorded.** Both the witness and the audit reported those reads as lost. They change no data, and P1 names the exception. A client cannot tell the read by key from a reread, so `ForwardingClient.isIndexComparison` examines the call stack. Pairing the two reads in the comparison was rejected, because a failed first read has no partner. The replication probes of `wipe` and `remove-member` are not recorded either, as documented.
2. **`heal` gives incomplete advice if `--set` declared `database.command-faults`.** It asks for the command options, and then calls them unknown keys until `command-faults` is repeated too. The fault stays reported as stuck meanwhile.
3. **Three nodes with `skipped-fsync` did not elect a leader in the 3 minutes after a power loss of all**, in one run. Each log ended before its checkpoint. The scenario uses `lost-write` instead, and `skipped-fsync` on single nodes.
4. **An incremental build kept a removed dependency** in `cli/target/lib`, and no reference node started.

### Wrong guesses

- A digest was paired with any worker that returned its lists. Readers of different nodes return equal lists, so the pairing now keeps to the digest's own process.
- A node that was down after its crash's heal looked like a false report. An overlapping pause keeps it down, as documented.
- A cell's observer started after the first sample, and missed the first two faults. It now starts when the nodes exist.
- Digests were expected to be absent from `ok-count`. Each counts as one transaction.
- Agents that were started without `setsid` starved the root and the test, because they raise their priority within the session.
- A cluster with a deleted segment was expected to be `undecided`. It is `unknown` if that segment had its faults.
- Faults of 18 s were expected to outlast a cell's outage. On the loaded machine the recorders took over 20 s to return, and the coordinator rightly applied none of the three. They now last 32 s.

### The repetition on the last code

`bin/audit` ran again on 3cc62576, beside other tests, at a load average of up to 270. No check of a promise found a violation, but three of the eight scenarios failed in the audit itself:

| Scenario | First run | The scenarios alone, at a load average of about 100 |
|---|---|---|
| Cells lose the root and their coordinators | The observer failed on a node that it had not yet seen. Fixed | The observer missed one power loss of 3.6 s |
| Faults in a cell are logged first | The recorders' outage did not contain the faults' due time | Passed |
| Concurrent faults of every kind | The observer missed a power loss and a `bandwidth` | It missed one power loss |

For the last of these, the node's own log stops for 5 s and then shows a new process, so the fault was real. The others were not traced. The observer's one thread starts processes and reads the recorders' disks between its polls, which probably leaves gaps of seconds under load. **`bin/audit` has therefore never passed as a whole**, and a scenario that fails there skips its later checks.
