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
