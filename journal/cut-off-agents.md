# Agents that are cut off with a replaced coordinator

**Question.** An agent that no successor has reached cannot know the new epoch, so it obeys the old coordinator. Can that change a verdict?

**Why it stays.** To refuse, the agent would need a lease from the recorders, and then no coordinator could heal its faults while their majority is down.
The old coordinator cannot log, so it applies no new fault and seals nothing. The successor [restarts the workers that it stopped](bugs/unlogged-stop-idles-workers.md).

**Experiment.** 1,500 simulated runs with random tests, faults and database defects. In each, a partition of 10 to 90 s left the first coordinator with a random subset of one recorder, one node and both worker machines.
It began at the start, in the workload, while healing or in the sweep, and in a third of the runs the old coordinator also got a stop request. Each run was repeated without both.

| Check | Result |
|---|---|
| The history was sealed, after `heal` if necessary, and no fault remained | 1,500 of 1,500 |
| Two coordinators printed different final outcomes | 0 |
| A correct database was `invalid`, unhealthy or had a stuck fault | 0 of 669 |
| A correct database was `unknown`, mostly for lack of workers, faults or nodes in a workload of about 20 s | 223 of 669 |
| A defect occurred and the run passed, but not in the repetition | 1, see below |

So it costs coverage, which the outcome reports. The oracle of the random schedules does not model such partitions, so the experiment is no test, and timing was not checked.

## The run that passed

Seed 512 of `RandomTest` was replayed, with coordinator-1, node-1 and worker-2 cut off from 13.3 s. Its database refuses every read from 6.0 s until the workload's end at 17 s, and answers the sweep. The history has no anomaly, so only [coverage](../docs/outcome.md#coverage) can object.
It requires a committed read in both windows. Faults exceed half of the plan, so 8.5 s is excused in both runs, and each window has 4.25 s of unexcused time.

| Run | Time under faults | The second window begins at | Reads fail from 5.0 s | From 5.4 to 6.0 s | From 6.4 s |
|---|---|---|---|---|---|
| With the partition, which delays two heals | 9.8 s | 5.73 s | `unknown` | `valid` | `valid` |
| Without it | 9.1 s | 5.85 s | `unknown` | `unknown` | `valid` |

The last one-second report with a committed read ends at 5.84 s, between the two boundaries. The partition excused no further time. It lowered the weight of each fault, which moved the boundary by 0.12 s.

**It is no bug of cut-off agents or of the rule's implementation.** In both runs, reads really committed in the second window, so the documented rule gives `valid`. The `unknown` of the repetition comes from the reports' resolution of a second, which can also favor a database by that much.
The rule's limit remains: it asks for commits past the middle of the unexcused time. If faults fill the second half of a plan, that is just over a quarter of the run. A stricter one would fail [correct databases that are unavailable under faults](run-coverage.md#the-limit-on-excused-time).
