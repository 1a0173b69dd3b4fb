# Simulating whole runs

**Problem.** Phases and supervisors read real clocks and sockets, so only whole runs of 20 s or more could test them. An audit found about 20 ordinary situations with a wrong outcome or none.

## Structure

| Option | Result |
|---|---|
| Rewrite each phase as a state machine with explicit states | Not built. The run, the sweep and the rereads are sequences of waits, and each wait would become a state with saved variables |
| Keep the sequential code, put its I/O behind interfaces, and run each coordinator as a coroutine | Chosen. The thread's stack is the state |

A sleeping coroutine processes the event queue itself, so threads switch only when another coordinator or the script wakes first. A test compares the traces of 100 seeds, each run twice.

The simulated event loop oversleeps its 20 ms tick by up to 300 ms, and machines tick every 200 ms. Runs last 16 to 24 s and have short timeouts. A schedule covers 65 s of virtual time on average, and 100,000 took 104 s and 12 CPU minutes on 7 cores of a shared machine. JSON of the control records was the largest item in a profile, and stays because the real codec is worth testing.

The recorders are a model of their guarantees. Their protocol has its own simulator. An agent serves each request in one step, so it never dies within one; `FaultLogSimulationTest` covers its undo log.

## What it found

| Defect | First seed range | Fix |
|---|---|---|
| The final probe's commit counted for the last coverage window, so a database that committed only at first passed a short plan | 1,000 | Only the workload's appends count |
| Four agents with all roles got all three nodes on one machine | 1,000 | At most a minority for each agent |
| A coordinator that hung while it released the agents left no outcome in either directory | 1,000 | Standbys get the outcome first |
| The sweep waited for a hung worker process until it timed out | 2,000 | Silent processes are restarted if none responds |
| After a 17 s hang of the coordinator, all agents looked lost, all nodes were exempt, and a stalled replica passed | 10,000 | A node is exempt only if it does not answer either. A stall restarts the agents' timeout |
| A replaced coordinator set up the database again, because the database does not fence it | 30,000 | Each attempt needs a recent confirmation of the epoch |
| Statuses that a hung agent delivered late counted for a later coverage window | 40,000 | Appends in such a backlog count for no window |
| A stuck node counted as healed once its agent was lost | 100,000 | A missed deadline stays missed |

The fifth came from the rule that no phase waits for an agent whose report is a second overdue. That is enough to repeat work elsewhere, but not to excuse a node.

## Wrong guesses about the oracle

- "One failure leaves a definite verdict" is false for a 20 s run: a takeover or a hung agent hides half of its samples, and `unknown` is then right. The oracle demands a complete sweep, and accepts `unknown` only if the run did not clearly follow its plan or its reports were hidden.
- A scheduled crash of one recorder can start before the coordinator can know that another has failed. That counts as two failures.
- A plan with under 8 s between its faults has one coverage window, so it passes with commits at its start only.
- A mutant that never moves cut-off workers survived 1,000 schedules. It needs a single worker process and a permanent cut, so rare mutants get up to 20,000.

## Tightening the oracle

Each allowance of the oracle was switched off in turn. Two of them hid faults of the product: the workload's duration ignored what
workers recorded without a coordinator, and a fault of any role excused an outage, so that a long pause of a checker left one window.

Without those allowances, 13 of 100,000 schedules failed. Ten came from narrowing one allowance too far: a hung agent, and not only
a lost machine, can keep a second node down. In the other three (seeds 37494, 45031 and 54658), workers behind an unreachable agent
never got the request to stop, and appended during the final sweep, so a lost write stayed `unknown`. A worker process now also stops
at the planned end by itself. Closing its stream on the recorders would cover a stop by the user too; that was not built.

The mutant whose nodes are always ready first had to make a broken database pass. It no longer does in the simulator, whose
sweep has pinned reads and finds the same hung nodes. With routed reads, only the readiness check would find them. It now has to give the wrong exit code, which the oracle also checks.

A later run of 100,000 failed at seed 34497. A coordinator without a standby was cut off before the end of its rereads was recorded.
It gave that record to its checker directly and reported `valid`, while the stored history was `unknown`. That record now counts only
once a majority has it.

## Real lists, the real checker and a three-valued oracle

**Problem.** The database had only list lengths and the checker was a model, so five of seven planted defects survived. The oracle
accepted `unknown` whenever a run had several clusters.

| Option | Result |
|---|---|
| Predict one exit code from the injected failures | Not built. Races decide many runs, and the prediction would be a second implementation |
| Give each finding `YES`, `MAYBE` or `NO` from sampled ground truth, and fold them through the outcome's table | Chosen. It leaves one exit code in about half of the schedules |
| Also check the logged figures against the truth with a tolerance, and the exit code against the figures exactly | Chosen. It covers the boundaries that `MAYBE` hides, and findings that an earlier row masks |

Each query opens a new check of an in-memory history with one partition. Checks were about 15% of a profile. Closing one ends three shared
arenas, each with a handshake of all threads: 14 for each schedule, which took 1 to 2 ms each on an oversubscribed machine.
On 8 threads, 6,000 schedules took 60 s while the machine was quiet, and 10,000 took 225 s beside other load.

| Defect that it found | Fix |
|---|---|
| A successor dated journal entries before its clock ran, so a held node counted as up | Entries wait for the clock |
| A panic in the final stop was seen and passed | The final stop is judged |
| A successor listed the final stop as an interruption, read the logs again, and awaited the readiness of stopped nodes | It takes over what the log has |
| A node stayed exempt after its fault had healed, so the run passed without reading it | The sweep starts again. A fault that heals after the sweep leaves the node not checked |
| One failed read and one broken route blamed a correct node, and so did a stale pass after a machine's return | A host that gets answers, and an ended pass, no longer count |
| A coordinator's stall made a fault stuck | The stall is not in the heal timeout |
| After a takeover, a later loss excused a node that had missed its deadline | It stays stuck |
| Proofs are sampled over all clusters, so one with a confirmed loss was shown as valid | Its row is undecided |

Known and accepted by the oracle: an indeterminate confirming append looks like a revealed one, which can delay the proof of a lost
write by `timeouts.recovery`. A hang of an agent or a coordinator shifts the times in a node's timeline by its length.

Wrong guesses: time under a fault includes the nodes' recovery, so commits in a third of a run can fill both of its windows. The plan's
clock pauses while no worker measures it. The model's own node exit inside a commit once lost a write, which the real checker proved.

`MutationSurveyTest` compiles a switch into each branch once, so that all mutants share one warm JVM, and runs a mutant only in schedules
that it changes. A first survey of the sweep and the outcome (1,200 schedules, at most 25 for each mutant) caught 440 of 717 reached mutants.
Many survivors change only a message or a delay. Boolean methods then counted as changed in every schedule, which wasted their attempts.
The others led to the checks of earlier sweep results, of confirmations, of windows without reads, and of each cluster's row.

## Twenty defects from an independent reviewer

The review chose the defects from the design and the product code, before reading the oracles. Each ran alone, in the random schedules of
seeds 0 to 4,999. A seed counted only if it passed without the defect. **The first pass caught 16 of 20**, against a target of 18.

| # | Area | Defect | Caught by seed |
|---|---|---|---|
| 1 | Exit table | The highest exit code wins, not the lowest | 3 |
| 2 | Exit table | The checker's unknown verdict for gaps is ignored | **Survived** |
| 3 | Lost machines | One lost machine excuses a fault that is stuck on another too | **Survived** |
| 4 | Coverage | Time under a fault is excused without the limit of half | 2 |
| 5 | Coverage | A planned kind that never took effect is accepted | 34 |
| 6 | `FAILED` | A failed sweep is ignored if the cluster committed enough | 223 |
| 7 | Health | Missing evidence takes precedence over a failure | 281 |
| 8 | Health | `node-exits` ignores crashes that only the log shows | 175 |
| 9 | `DONE` | A node whose exemption has ended does not restart the sweep | 327 |
| 10 | Lost machines | `fleet.max-lost` is compared with `>=` | 13 |
| 11 | Timeline | A report that repeats the last state does not end the unobserved interval | 5 |
| 12 | Timeline | Only each node's last change can be a failure | 1 |
| 13 | `MARKER` | An empty list counts as the marker | 7 |
| 14 | `HEAL` | The sweep does not wait for the cluster's faults to heal | 3,097 |
| 15 | `PROBE` | The short timeout for a lost majority applies to every cluster | 1,758 |
| 16 | `SETTLE` | The invocation total is the lower of the recorders' and the workers' | **Survived** |
| 17 | `READ` | Older ranges that a node left unread are not read again | **Survived** |
| 18 | `LIST` | Only the first page of incomplete keys is requested | 18 |
| 19 | `CONVERGE` | An exemption overwrites the status of a node that was seen to lag | 703 |
| 20 | `CONFIRM` | The length that shows a loss omits the confirming append | 41 |

| Survivor | Cause | Change |
|---|---|---|
| 2 | The oracle. The simulated checker replaced the outcome of an unsealed history by `unknown`, so the outcome function never saw a gap | That history now has a gap. Seed 850 catches the defect |
| 3 | The schedules. They do not combine a lost machine with a failed heal of the same fault | Two failures during one fault, in 5% of the draws, catch it (see below) |
| 16 | The model, whose workers know the exact total. Real totals hardly differ after the probe either, so this was a poor choice | None |
| 17 | Probably masked: `LIST` reports unswept keys, and `CONVERGE` reads them. Only read counts would change, and the oracle has no lower bound for them | It also survived 5,000 schedules with random read timeouts, until the oracle got that bound |

**The second pass caught 17 of 20.** The sweep's oracle now also requires that a recovering node serves before the probe, which catches 14 at
seed 109. Defect 15 still needs more than the default 1,000 schedules.

## Read timeouts and two failures during one fault

The first version of these draws (commit 3e8b30b) changed the schedule of every seed. Read timeouts now come from a second random stream, so
they change only the schedules that have one. Five of the first version's 5,000 schedules failed without a planted defect.

| Seeds at 3e8b30b | Symptom | Cause | Change |
|---|---|---|---|
| Two seeds | A correct node failed `convergence` | After one broken route and one timeout from a second host, every retry went to the broken route | A pass avoids only the hosts that failed in the previous one |
| 1236 | A node that exits after each restart gave exit 4, not 3 | A cut-off coordinator declared the other machines lost, and logged the node's faults as healed on its own recorder. The successor adopted those records | A cut-off coordinator declares no machine lost. That change alone (5edafd7) makes the seed give exit 3 |
| 4980 | A node was logged as up for 6 s after its exit | A report waited 7 s on a broken route, and was dated by its arrival. No later event can precede the last report | A report has an age |
| 622 | A node was logged as up for 4 s of a reboot | The same, for a report that the model delivered after its machine had lost power | The model drops such a report |

The oracle had excused wrong times on a broken route. That exemption is gone.

| Option for a report's age | Result |
|---|---|
| Compare the two monotonic clocks with their best offset on the connection | Not built. A drift of 100 ppm adds 3 s in 8 hours, and a paused virtual machine would make all later reports look old |
| Ignore a delayed report | Not built. It may be the only evidence of an exit |
| Compare with the offset of the previous report | Chosen. Errors do not accumulate. Of two reports with the same delay, the second counts as current |

The events of a report that is over 1 s old are logged with their true time, but the report does not end an unobserved interval.

**The third pass caught defects 3 and 17 too, which makes 19 of 20.** Seed 754 catches 3. The oracle now requires a read of each key before the
checker first lists incomplete keys, and seed 6 catches 17. The other 17 were not planted again.
