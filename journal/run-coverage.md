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
| | Counts in the run log's samples, for each cluster | Chosen first, and [replaced](#one-source-of-counts). A night has 7,200 samples |
| A takeover, which has no samples | Count it as empty | Workers continue, so a short run whose standby waits 12 s would fail |
| | A running total of committed appends | It grows over every gap, because of the second before the crash. So it cannot tell live workers from dead ones |
| | A bitmap of the last 64 seconds in each worker's report | Exact, but a second mechanism beside the counts |
| | The growth of the recorded total, at the earlier mean rate | Built first, and removed. It counted failed transactions as commits, and a hung agent still made a correct run `unknown`, because its workers' reports never arrived |
| | Each process records its periods of activity in its own stream | Chosen. It needs neither agent nor coordinator. At first each record spanned 5% of the process's age, and the samples covered the unrecorded end of a killed process |
| Workers ran during a fault | Transactions ended | Wrong for a database that is down: workers that cannot connect complete nothing |
| | A process reported that it runs and can record, and transactions ended near the fault | Chosen |

## One source of counts

Two sources, the samples and the workers' sparse records, had to be reconciled, and each test found another case:

| Wrong answer | Patch |
|---|---|
| `max-outage: 3s` passed an outage of 4.4 s, because a whole sample counted as committing | Commit spans, but only where every process had recorded them |
| A window without a commit counted | A sample within 2 s of a span was no evidence. A killed process's commits could still cover a window that they missed by 1 s |
| Statuses that an agent queued during a takeover split an outage of 24 s | A backlog counted for no sample |
| The sweep's probe counted as load | Samples ignored a process once it swept |
| A worker's pause of 2.5 s lengthened an outage | Samples ignored it for 2 s after it resumed |
| Workers died while their coordinator was cut off, and their last 7 s counted for no window (seed 4857817) | None |

Now each process records its counts every second, with the times of its first and last commit, and the samples are only displayed. A worker runs a transaction only after its stream has recorded the invocation, so the counts in that stream are at most a second behind, whatever fails. The last record is durable before the process reports that it is idle. The counts have their own timer, because the status blocks once a hung agent's pipe is full.

Three rules remain, all in `ActivityTracker`, so that the harness's own delays are no outage. A process does not run before a majority has acknowledged a batch, nor in a stall: six starts without a route to the recorders once added up to an outage of 7.1 s. It does not run in the second of its first commit. And of a suspension only the first second counts, and only during an outage.

### The cost of a record each second

The wrong guess was that 720,000 records, for 10,000 workers in two hours, could simply be decoded at the end. These figures are from a synthetic log on a busy machine, and only indicative:

| Design | JSON | Decoded heap | CPU time after the last transaction |
|---|---|---|---|
| Decode every record for each outcome | 81 MB | 450 MB | 3.1 to 3.8 s |
| Chosen: merge consecutive records without losing a time, and cache them in chunks of 128 during the run | 81 MB | 29 MB | 0.5 s |
| Longer records in large runs | Not built. If the only committing processes are killed, their unrecorded time becomes an outage | | |

The live checker also keeps the JSON, which takes 120 MB, and each listing of the control records sorts it. That listing is not in the times above. With 400 workers, all sizes are 25 times smaller.

### Stored runs

The first release has only samples, and the next three have both sources. 3,967 logs of the last release's simulator were judged by the old and the new code, each also reduced to the two older formats:

| Option | Result |
|---|---|
| Convert the old records to counts, and apply the new rule | 26 of 11,901 outcomes changed, in both directions. Old windows counted every second that they touched |
| Store the coverage in the run log before the seal | Not built. It does nothing for stored runs. The coordinator never reads the workers' streams, so it needs one more query to a checker on the way to the verdict |
| Chosen: keep the old rule in `ReleasedTimeline`, behind the same interface | No outcome, window, fault, outage or count differed |

So the reconciliation is gone from the workers, the coordinator and the outcome of new runs, but 250 lines of it stay for old ones.

### Shapes

Every shape of a rotation has appends and reads. So each window uses the lowest append share of any shape, and needs no schedule of the shapes.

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
