# One state machine for each cluster's end of run

## Problem

The end of a run was a sequence of blocking steps over all clusters, with five task types. Audits found that one silent cluster aborted the others'
rereads, that a 6 s outage excused a replica that had been seen to diverge, that appends which only the confirming write revealed passed, and that a
night said "convergence passed" after reading one of nine nodes.

## Decision

`ClusterSweep` is polled by the event loop and never blocks. It has one set of pending (node, keys) reads, sent in passes, and logs one `ClusterSwept`.
The same record is logged early, as unfinished, when a node's status changes and before a confirming append. A successor repeats every step of an
unfinished cluster and keeps only that evidence. Resuming at a step would need the pending reads in the log, and would save one read of the keys.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who moves a read off a silent node | The coordinator. A worker gives up after one `timeout` | The worker: the coordinator could then not say which node was read |
| Asking the checker | One query for all clusters that wait, with a cursor for each | One query each is serial for 96 clusters. One shared cursor lets a cluster with millions of incomplete keys delay the others |
| A node that lags and is then lost | Exit 2 | Exit 4 blames a database that still had time. Exit 0 lets an outage withdraw evidence |
| The marker | An ordinary append in `Start`, to a key chosen by the run ID | A random element in a fixed key. It needs a start-up step and a log record, and another run's element there would be a recorded `garbage-read`. Leaving the marker's transactions unrecorded would break P1's independent count |
| The probe | An append to a random live key | The marker's key: one abandoned lock there would block every probe |

## What failed

- **Confirming half of the missing keys after every `timeouts.reread`.** In the simulator, 26 hidden keys were all revealed by six confirmations within 28 s,
  so a database that never shows them was only "not checked". The other half now stays untouched until `timeouts.recovery`, and that database fails.
- **Ending the sweep at a confirmation after `timeouts.recovery`.** With pages of six keys, later pages were never confirmed, and the verdict was `unknown`.
- **Permanent exemptions.** A fault healed 1 s after it was stuck, or a machine returned, and the node was never read. The cluster now repeats its steps.
  A node that returns after the last cluster has finished stays exempt, and the check is `partly-checked`.
- **Separate tests for "lost or stuck".** The coordinator counted a lost directory as lost, but `RunLog` and `NodeExitCheck` did not, and the sweep kept a node's first
  exemption. A stuck node that healed without its data, or was unreadable by design, gave exit 2 instead of 0 (`ExemptionScenarioTest`). All now use `ExemptNodes`,
  and a lasting exemption replaces `stuck`. The coordinator passes its current state instead of replaying its log: a fault's record stays stuck while its
  undone targets recover, and the sweep must wait for those.
- **Counting every host that had ever failed to read a node.** One lost read from a second machine, and a broken route from the first, blamed a healthy node.
- **Size.** The first draft had eight classes and 1,300 lines before formatting. Merging the per-node logic and the timeouts brought it to about 1,260 after formatting.
  That is about the size of what it replaces in the coordinator, which had no marker, no second machine and no independent clusters.

## Sealed steps

`ClusterSweep` had grown to 11 states and 24 mutable fields, and nothing said which field belonged to which state. Each state is now a `SweepStep` that owns its fields. What outlives a step is in `SweptCluster`,
`SweepEvidence` and, from one page of rereads to the next, `Rereads`. A repeated sweep drops those objects instead of resetting fields.

A step names its successor instead of returning it, because a task's result can end the step in the same tick. Returning it from the next poll would have let a timeout overtake that result.

The traces of 450 simulated runs are identical before and after, but for the new progress line. The code is longer: 17 files replace one.
