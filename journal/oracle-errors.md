# Seeds on which the product and the oracle disagreed

**Problem.** Each violation of the [simulator's](run-simulator.md) oracle needs a decision on which side is wrong. The five rules decide, and
the oracle changes only where it misreads the ground truth. The first three seeds have the draws of commit 67d96ba.

| Seeds | Situation | Wrong side | Change |
|---|---|---|---|
| 111920, 135669 | A disk is erased in the final stop: exit 2 after a wait of 21 s, although the same failure a second earlier gave 0 | The product. Only a refused start revealed lost data, and no node is started after the final stop | A report that lacks a node which has been up shows the loss, in every phase |
| 216891 | An agent is unreachable through the final stop, and a standby takes over 18 s after the seal: exit 2 | The oracle. It looked for the absence near the log's last record, which was the successor's | Observations end at the last record before the seal |
| 302462 | A machine fails after the seal, and a standby takes over: the log does not name it | The oracle, in the same way | A loss is certain only at that time |
| 313332 | A partition is stuck on all nodes, so that all are read. The isolated one failed `convergence`, and after `heal` a correct database gave exit 4 | The product | A lag or a silence under a stuck fault has the status `stuck`. If the fault heals, the sweep starts again |
| 374388 | A broken route makes a standby fence two agents. The old coordinator's only prober is on its own machine, and it logs a machine as lost that two others reach | The product. Rule 4 needs two machines, and the exception for small fleets counted reporting agents | One prober decides only if no other machine answers its probes |
| 396697 | A replica stalls before it applies the marker, so `heal` does not sweep: exit 2 | The oracle. Rule 1 needs the marker on every reachable node, and the oracle looked only in the cluster's log | The marker must have committed before a readable node's stall |
| 73100837 | A coordinator's machine crashes just before the confirmation of a lost write, and the sweep takes 26.5 s | The oracle. A successor repeats the sweep, including the wait of `timeouts.reread` | That wait counts twice if a coordinator fails during such a sweep |
| 73100741 | A node hangs, loses its monitor, is restarted for that, and passes `convergence` | The oracle. Only a reboot could end a hang | The loss of a monitor can too |

These seeds have a `ScheduleVariation`, and the oracle was wrong in each.

| Seeds | Situation | Why the product is right | What the oracle now permits |
|---|---|---|---|
| 3881854 | The only worker process has no route to the only node, and the sweep takes 15 s | The process moves after 10 s of silence, well within the probe's `timeouts.recovery` | 10 s more, if a task ran without a route to a node and no other machine had a process of the cluster |
| 4300193, 4301791 | A server exits at the end of a recovery of over 30 s and recovers again: exit 3 | The target was not ready within `timeouts.recovery` | A stuck fault, if its target exited in a restart and was not ready for about that long |
| 4301139 | A successor without a route to a target skips a fault 5 s after its takeover | The earlier fault is in step 6 until an agent finds the target ready | After a takeover, the same time for agents' checks as after a recovery |
| 4306445 | A replaced worker process reads one node 35 s after a confirmed loss, and gets appends that were published since | The nodes agreed when the loss ended the sweep | Only lists from before that result show that a node lags |
| 4377605 | A fault crashes the only coordinator, and the restarted one hangs before its takeover, so later faults are missed | No coordinator ran when they were due | A standby's failure delays a fault if no other coordinator ran during it, in the 5 s before that fault |
| 4427295 | A successor heals a crash 3 s late, and a later fault waits 1.8 s for the recovery instead of being skipped | A fault waits for as long as the coordinator has delayed a recovery | That wait after a takeover too, not only after a late start. Every node must still serve before the effect |
| 4517298, 4634461 | A sweep fails without a quorum, and the harness dies after the final stop. `heal` keeps the failure | No sweep is repeated after the start of that stop | A node that was broken or absent in the earlier sweep counts against the quorum |
| 4614831 | A node exits 143 ms before a reboot, which is not listed as its interruption | The node was down already | Nothing new: the rule took the exit's planned time instead of its true one |
| 4617629 | One agent confirms its part of a `restart` under load, and a hung one applies its part after the sweep | A fault took effect if an agent confirmed it | Effects after a process fault is logged as effective do not date it |
| 4625339 | A node reboots before its first readiness, and then fails every start. `node-exits` passes | Failed starts fail it only for a node that was once ready | That pass, if the node was never logged as up and never ready for 5 s |
| 4835694 | After a reboot, a server exits at the end of a recovery of 40 s and recovers again: exit 4 | It did not answer for `timeouts.recovery` | That failure of `convergence`, if the node was not ready for about that long |
| 4843255 | A random fault awaits a delayed recovery, and a fixed fault crashes its target meanwhile | A fixed fault causes no skip | The existing exemption, for a fixed fault before the effect and at most 2 s after the due time |
| 4872005, 4880471 | A window with 3 to 5 counted commits does not count | It needs one for each second | A window must count only if it has that many, 1.2 s inside its ends |
| 4875334 | A worker's agent is cut off during the start, and a cluster's first fault is skipped | That cluster was still starting | An absent worker agent delays a start like a node's agent, until the cluster's first transaction |
| 4883560 | A successor inherits an applied fault whose agent it cannot reach, and skips later ones | That fault is in step 5 again | The exemption for a repeated heal, for any inherited fault that is not healed |
| 42001907, 42015837, 42016432, 42017627, 42022907, 42025441, 42025812 | A fault waits for its target's absent agent. More than 1 s after its due time, an overlapping fault ends or a node is interrupted, and it is skipped | The cluster was recovering at that decision | That skip, if the agent was away in the second before the due time and until 2 s before the skip, and a node was unready or a fault ended in its last second |
| 42022817 | The coordinator's machine reboots with one recorder while a fault pauses another, and a later fault is neither applied nor skipped | `heal` has no majority until the pause's lease expires | A fault without an effect that is due within that lease and before the takeover |
| 42010077 | A machine is lost before its node's first readiness, and returns in the final stop, which `heal` completes: exit 2 | The node is no longer lost, and its main process was never confirmed. The same run without `heal` was already permitted | `unknown`, if a successor inherits the final stop, the node was never ready, and its agent was away at the workload's end |

Wrong guess: the partition of the coordinator seemed to cause the `unknown` of seed 216891. The outcome was decided before it.

In that seed the timeline gives up on the agent after `timeouts.agent` and 15 s, but the logs wait longer, and the agent returns in between.
Finishing the timeline after the logs would give exit 0 for a node that was never stopped, so that was not built. A pass needs the stop to be repeated.

That exposed a false pass, which no random seed had shown. The stop was sent once, and any later report completed the timeline. An agent that crashed
before or during it gave exit 0 for a node that crashes in its shutdown. The stop is now repeated until it is confirmed, the agent's record keeps it
pending until its result is journaled, and a node without a confirmation ends unobserved. `FinalStopScenarioTest` has these cases.

## Narrower exemptions

| Exemption | Before | Now |
|---|---|---|
| A heal's restart breaks a node after its sweep | After the first finished sweep | After the cluster's last new result |
| A reboot ends a node's hang | Any reboot of its machine | One that begins when the hang ends |
| A broken node need not serve at the probe | Broken at any time | Broken at the probe |
| A failed stop begins an interval in a cluster that never started | Any `stopped` interval of the node | Only the last, and only if the node was never up |
| A skipped fault | Near any failure of the coordinator, full disk or fault of an agent | An agent of an earlier fault could not confirm its heal, or an absent one delays the cluster's start |
| The windows after a pause of the plan's clock | Not compared | Compared on the plan's times. Under any failure, a window counts if one process committed throughout it |
| A hung or returning agent delays a step | For its whole absence | Only a step that needs that agent, and the verdict only for its timeouts. The full time remains in a local run, on a coordinator's machine, and beside a long failure of another machine with the same role |
| A short page of keys delays a sweep | Every cluster's | Only those of the same query |
| A node is not checked while half of its cluster is absent | Also in the final stop, so that no diverged node had to fail `convergence` | Only until the cluster's result, and not for a node that answers and lags |
| A sweep awaits a cluster with half of its nodes silent | Without a limit | For `timeouts.recovery` |
| A standby's failure delays a fault | Any kind, with a takeover at any time | A partition, with a takeover between its start and the fault's latest start |
| A repeated heal causes a skip | The fault was inherited as stuck at any time | It was inherited before the skip, and not healed in between |
| A local run with a stuck partition of its only worker needs `heal` | The fault was ever stuck | It is still stuck when the first sweep fails |
| A step awaits a recorder after a peer's recent restart | Always | Only without a spare |
| An exit after a commit passes, because the commit is not known | Near any failure but a checker's | Near a failure of a coordinator, of the node's agent, or of the agent or a worker process on the committing machine |

The first of these four exposed two needless skips. `RunSimulationTest` pins each seed for which the oracle was corrected, and the commit of each correction cites its rule.
An independent review found the last seven rows.

A second review narrowed two rules. A repeated recovery permits a stuck fault only if the interval without readiness surrounds the exit, and a takeover
permits a late fault only if no coordinator ran at the previous fault's planned end. A third rule was removed, because it
[permitted the blame of a correct node](bugs/repeated-recovery-fails-convergence.md).

## Not corrected

These seeds of `RunSimulationTest` still violate an invariant. None gives a wrong outcome, and CI does not run them.

| Seed | What happens | What the oracle lacks |
|---|---|---|
| 42038892 | A successor repeats the sweep, which ends at a confirmed loss. It reads the key of its predecessor's probe on only one node, because that key is no longer among the 2 recent ones | `SweepReads.isRepeated` is set by the final probe, which such a sweep never reaches |
| 42043704 | In a run without a sweep, a stuck pause is healed only by the final stop: exit 2 | This [cost](bugs/heal-in-final-stop-passes.md) is intended, but `ExpectedFindings` does not permit it |
| 42049202 | A standby takes over 15 s after its route to the coordinator broke, and 0.5 s after the workload's end. The sweep of a cluster with a lost write takes 14.2 s | `TimingOracle` expects the takeover within 12 s of the failure. Why the successor's reads take 5 s was not traced |
| 42058859 | An agent crashes during a partition's request, so the heal begins before the scheduled end. The next fault is skipped while that heal awaits the agent | `mayAwaitHeal` counts only from the scheduled end |

The 17 seeds from 42000000 to 42058859 whose skip the oracle rejected at 16995813 have that violation at a1447458 too, so no change between these commits caused them.
