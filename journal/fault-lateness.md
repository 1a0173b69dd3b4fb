# Applying a fault on time

**Problem.** On fleets of one-core machines, faults were confirmed up to 1.7 s after their scheduled time with 100 machines, and up to 4.7 s with 959. The target is 1 s. One figure covered every step, so the cause was a guess: the saturated recorders.

## Steps

| Step | Before | Now |
|---|---|---|
| Find the primaries | One call, 500 ms ahead, awaited until 500 ms late | A call every 400 ms from 2 s ahead. The newest answer is used |
| Record the intent on a majority | After the scheduled time | 2 s ahead, and again if the targets or their agents change |
| Load the agent's JSON codecs and its binding of kill(2) | In the first fault | In a `PrepareFault` request, 2 s ahead |
| Probe an uncut link before a partition | Before the rules: a process start and up to 250 ms | In `PrepareFault` |
| Sync the undo log, send signals or run `nft` | At the priority of the database | At a higher priority |
| Confirm | Counted as lateness | Unchanged, and reported separately |

## Measurements

Three imitated machines, each a network and PID namespace pinned to one core, ran an agent, a node and four worker processes without a rate limit. Three recorders shared a fourth core. Other work used the same cores (32 cores, load average 80 to 90). Each row is one run with the same ten faults.

| Build | Requests sent | Applied, median / maximum | Confirmed, median / maximum |
|---|---|---|---|
| Before | | | 1,240 / 5,263 ms |
| All changes but the priority | 0 to 20 ms | 1,175 / 2,533 ms | 1,317 / 3,842 ms |
| With the priority | 0 to 19 ms | 58 / 129 ms | 321 / 601 ms |

**Wrong guess:** that moving steps ahead would suffice. It removed the coordinator's and the recorders' share, but here the agent's wait for the core was most of the lateness.

Under autogroup scheduling, a nice value ranks a process only within its session, and each supervised process has its own session. The launcher therefore also sets the nice value of the agent's session, if the agent leads it.

On separate one-core VMs, all changes together brought the latest confirmation with 100 machines from 1,700 to 568 ms, and no fault was applied more than 168 ms late.

## The cost of an early intent

- A successor cannot tell whether a logged fault was applied, so it heals it. A coordinator failure thus also cancels the faults of the next 2 s. Nothing is planned past a scheduled crash of the coordinator.
- A run that stops in those 2 s would list a fault that was never due. An `IntentWithdrawn` record removes it.
- Not built: sending the request ahead, with a delay for the agent to wait. It would save one network delay, and every change of the primary would need a confirmed cancellation.

## The first faults of 96 clusters

**Problem.** In two runs on 974 machines, 34 and 67 faults of the first round were never applied although no agent was lost, and a tenth of the applied faults were over 3.5 s late. That network delays a first packet to an idle peer by seconds, and the recorders had no idle time.

**Cause.** This is the chain that reproduces both symptoms in the simulator. The runs' logs were gone, so it is not confirmed on them. The first fault of every cluster targets the primaries, 2.4 to 3.6 s into the workload. Its intent is logged only after the plugin has named them, or 500 ms after its time. The start of the workload slows the recorders down, and a fault whose intent is not durable by its end is dropped.

The table counts the 286 faults of 30 three-node clusters on 96 simulated machines in 60 s, with one seed: not applied / skipped / over 1 s late. The simulator's ticks take up to 320 ms. `FaultLatenessScenarioTest` keeps four of these cases.

| Disturbance | Before | After |
|---|---|---|
| None | 0 / 0 / 0 | 0 / 0 / 0 |
| First packets take 3 s | 0 / 1 / 24, and 17 missed the primary | 0 / 0 / 0 |
| The same, and records take 3 s at the start | 22 of the first 30 / 0 / 9, of which 8 over 3.5 s | 0 / 0 / 0 |
| Records take 6 s at the start | 30 / 6 / 30 | 0 / 0 / 30 |
| Every record takes 1 s | 0 / 0 / 0 | 0 / 0 / 0 |
| Every record takes 2.5 s | 1 / 15 / 204 | 0 / 0 / 31 |
| Every record takes 4 s | 30 / 82 / 174 | 1 / 0 / 57 |
| Every record takes 6 s | 286 / 0 / 0 | 45 / 0 / 0 |
| The coordinator stalls for 0.5 s every 11 s | 0 / 0 / 0 | 0 / 0 / 0 |
| For 1.5 s | 0 / 10 / 14 | 0 / 0 / 13 |
| For 4 s | 8 / 68 / 43, and 255 records of unobserved nodes | 0 / 1 / 110, and none |

| Change | Rows that it addresses |
|---|---|
| The first primaries are found and the first intents logged before the workload's clock starts | Those about the start |
| The lead is 2 s plus the log's latency | Slow records |
| A planned minority ignores the nodes that an ending fault holds. Before, their recovery replaced the intent just before its time | By itself, 29 late minorities became 0 at 4 s a record |
| A fault whose intent is late ends on time. Before, it ran into the next one, which was skipped | Slow records |
| A cluster gets the recovery time that the schedule gives it, without the coordinator's stalls | Skips after stalls |
| Responsiveness and silence are measured on a clock that excludes stalls. Before, the first report after a stall made every other agent overdue | Faults not applied after stalls |
| A hung readiness check is repeated after 1 s instead of 4 s | By itself, the last 3 skips of healthy clusters outside the 4 s stalls |

What is still late is a fault that falls into a stall, or whose primary changes less than one record's latency before it. The simulated primary moves back after each heal, which makes that frequent. Rejected without measurement:

- A fixed lead of 10 s. Every takeover and every `heal` would inherit two intents for each cluster.
- An intent that names all of a cluster's agents, with the targets logged later. The log would no longer say what a lost machine may still have in effect.
- A timer in the agent, which would cover stalls. The decision to skip is made at the fault's time, so it would need a confirmed cancellation.

**Wrong guess:** that a partition's probe of an uncut link fails on a slow first packet. The agent leaves out a link that does not answer beforehand.
