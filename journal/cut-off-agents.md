# Agents that are cut off with a replaced coordinator

**Question.** An agent that no successor has reached cannot know the new epoch, so it obeys the old coordinator. Can that change a verdict?

**Why it stays.** To refuse, the agent would need a lease from the recorders, and then no coordinator could heal its faults while their majority is down.
The old coordinator cannot log, so it applies no new fault and seals nothing. The successor [restarts the workers that it stopped](BUG-unlogged-stop-idles-workers.md).

**Experiment.** 1,500 simulated runs with random tests, faults and database defects. In each, a partition of 10 to 90 s left the first coordinator with a random subset of one recorder, one node and both worker machines.
It began at the start, in the workload, while healing or in the sweep, and in a third of the runs the old coordinator also got a stop request. Each run was repeated without both.

| Check | Result |
|---|---|
| The history was sealed, after `heal` if necessary, and no fault remained | 1,500 of 1,500 |
| Two coordinators printed different final outcomes | 0 |
| A correct database was `invalid`, unhealthy or had a stuck fault | 0 of 669 |
| A correct database was `unknown`, mostly for lack of workers, faults or nodes in a workload of about 20 s | 223 of 669 |
| A defect occurred and the run passed, but not in the repetition | 1. Reads failed after 6 of 17 s, and most of the rest was under faults, two of which lasted until the takeover. Coverage excuses such time |

So it costs coverage, which the outcome reports. The oracle of the random schedules does not model such partitions, so the experiment is no test, and timing was not checked.
