# Measuring a run's coverage

## Problem

Commit 052ded1 passed a run if 10 transactions and 1% of the attempts committed, and any one fault took effect. A database that
hangs gets few attempts, so one that committed for 3 s of 60 passed. So did a two-hour run that the harness ended after 504
transactions, a run whose workers were dead during every fault, and one whose only effective fault crashed a recorder.

## Options

Only the chosen ones were built. The others were rejected by working through the cases, which `CheckOutcomeTest` now holds.

| Question | Option | Result |
|---|---|---|
| Windows | Equal lengths of three fault cycles | A fixed schedule has no cycle, and a planned 50 s outage in a 60 s run fails a correct database. A default 30 s run is one window |
| | Equal shares of the planned time without a fault | Chosen. One rule serves random, fixed and empty schedules |
| Window count | Any | With three windows, commits in the first 21 s of 60 are a majority |
| | Even, or one | Chosen. Commits that end must last past the middle |
| Source | A scan of the history | Exact, but it takes time in proportion to the history, after the last transaction |
| | Counts in the run log's samples, for each cluster | Chosen. A night has 7,200 samples |
| A takeover, which has no samples | Count it as empty | Workers continue, so a short run whose standby waits 12 s would fail |
| | A running total of committed appends | It grows over every gap, because of the second before the crash. So it cannot tell live workers from dead ones |
| | A bitmap of the last 64 seconds in each worker's report | Exact, but a second mechanism beside the counts |
| | The growth of the recorded total, at the earlier mean rate | Built first, and removed. It counted failed transactions as commits, and a hung agent still made a correct run `unknown`, because its workers' reports never arrived |
| | Each process records its periods of activity in its own stream | Chosen. It needs neither agent nor coordinator. A record each second would be 7.2 million for 1,000 processes, so each spans 5% of the process's age: under 140 in two hours. The samples cover the unrecorded end of a killed process |
| Workers ran during a fault | Transactions ended | Wrong for a database that is down: workers that cannot connect complete nothing |
| | A process reported that it runs and can record, and transactions ended near the fault | Chosen |

## The limit on excused time

One replica that was paused for 29 s of 30 left a single window, so a database that hung after 2 s passed.

| Option | Result |
|---|---|
| Excuse only faults that can stop a correct database | Rejected on paper: the harness cannot know that, and a paused primary can |
| Excuse the first half of the fault time | Rejected on paper: commits in the first seconds and none after them would fill the early windows |
| Excuse every fault in the same proportion, half of the run in all | Chosen. Under a whole-run fault the windows are even again. An outage of 40 s in 60 passes, and one of 50 s no longer does |

**Wrong guess:** that the limit alone was enough. The hung database still answered 8% of its calls within the timeout, about two commits in each 15 s window, and
passed. A window now needs one append for each unexcused second, or a tenth of a slower plan's rate. Shorter windows were rejected on paper: at 4 s, about half still have a commit.

Faults are now counted over the whole run instead of for each cluster, because one lost machine can void most faults of one cluster in a hundred.

## The workers' time axis

A worker ignored a start request whose wall time was over 2 s old, so a clock 2 s ahead switched its activity records off. Each status now
carries the worker's monotonic clock, and the request states the workload's origin on that clock. A delayed request needs no special case.

## Wrong guesses

- "Near the fault" first began at the fault's start. A crash of all nodes for 50 s then counted as a fault without workers. It now begins 2 s earlier.
- `heal` and `stop` wrote the same request file, so a killed run looked like one that its user had stopped. They now write different files, and the log records which it was.

## Skipped faults

Every skipped fault left the plan. A node that never recovers ends stuck, but one that becomes ready only after the load has stopped does not. In the simulator,
such a run passed with 1 of its 20 faults. A run that skipped every fault passed too, and said that none was planned.

| Option | Result |
|---|---|
| Most of the faults, skipped ones included, must take effect | Rejected on paper: correct Galera skips about half, and a node may take 90 s to recover |
| Every kind must take effect, also if all of its faults were skipped | Rejected on paper: a 30 s run plans each kind once, so one skip would fail a correct database |
| Stop skipping once a fault is stuck | Rejected on paper: faults would pile up on the stuck node, and hide it as the cause |
| A skip leaves the plan only within the timeouts of a recovery, and at least one fault must take effect | Chosen. With the defaults, that is 7 minutes after a fault. A fault that ends stuck explains every later skip, so that such a run still exits with 3 |

That still let a run of up to 7 minutes pass with one fault, so [a floor was added](bugs/one-effective-fault-passes.md).

## A workload shorter than a report's interval

A report that ends after the workload covers no window, so a 1 s run had no count. A plan of one window used to count every report instead, which let commits after the
final heal cover a plan of up to 16 s. Now the reports of the first 4 s always count. Every plan of several windows is longer, so it is judged as before.
