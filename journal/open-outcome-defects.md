# Open defects

These are the README's [known issues](../README.md#known-issues). Each test is expected to fail, so a fix must remove its annotation and its rows. The `BUG-*.md` file that names a test has the cause.

## Recorded operations can be lost

| Defect | Test |
|---|---|
| If a recorder's machine is away for over 150 s while a peer restarts with an old disk, the recorder is replaced. What only it had is lost without a gap, so a correct database can fail. | `RecorderReplacementScenarioTest.intactDiskIsKeptAfterALongOutageWhileARestartedPeerMayHaveAnOldOne` |
| If the only recorder that has a batch restarts with an old disk before a replacement has copied that batch, it is lost without a gap. | `ReplacementCatchUpTest.onlyPeerWithTheBatchDoesNotVoteWithoutItAfterARollback` |

## A broken database can pass

| Defect | Test |
|---|---|
| Under the snapshot isolation models and `consistent-view`, a Jepsen file or a run without a sweep can pass although every order of its unread blind appends violates the model. An exact check is NP-complete. | `CycleAnomalyTest.violationUnderEveryOrderOfUnreadAppendsDoesNotPass` |
| A hang in a stop passes if a wrapper script kills the server and exits with 0. | `CleanStopTest.hungServerThatItsWrapperKillsDoesNotStopCleanly` |
| A stop passes if the server exits cleanly, and the trap of a wrapper that polls it then fails with 1. | `CleanStopTest.failedStepOfAPollingWrapperHasItsExitCode` |
| Before Linux 6.15, after a node's `isoproof exit-watcher` was killed, an error code in that node's shutdown goes unnoticed. | `CleanStopTest.failedStopIsNotCleanWithoutAnExitWatcherOrPidfds` |
| While no recorder is reachable from all worker processes, as in a partition, some have no real-time order. Their stale reads can pass, and the reported clock-skew bound does not show it. | `PartitionedRunTest.provesAStaleReadOnTheMinoritySide` |
| Before Linux 6.15, a daemon's failed shutdown passes if its wrapper reports it with code 1. | `CleanStopTest.trapReportsTheFailureOfItsDaemonWithoutPidfds` |
| At a low rate, a worker process that is cut off with a recorder, and later returns, can leave its replacement without real-time order. | `PartitionedRunTest.provesAStaleReadOfAProcessThatReplacesAStalledOneLateInThePartition` |
| A worker process that cannot reach one recorder has no real-time order if the other recorders' disks are slow. | `PartitionedRunTest.provesAStaleReadOfAProcessThatReachesOnlyRecordersWithSlowDisks` |

## A correct database can exit with 4

| Defect | Test |
|---|---|
| `log-patterns` matches a line from before the run if a start command writes it again, as when it trims the log. | `LogFollowerTest.earlierLineOfATrimmedLogDoesNotMatch` |
| After half of the stop timeout, a wrapper's trap can send a second SIGTERM, on which some servers abort. | `CleanStopTest.serverThatAbortsOnASecondSignalStopsCleanly` |
| A server that only its wrapper's trap can stop gets half of the stop timeout, or a tenth before Linux 6.15. | `CleanStopTest.serverThatOnlyItsWrapperCanStopGetsTheWholeTimeout` |
| The wrapper `set -e; server & trap 'kill $!' EXIT; wait` fails every stop, because its `kill` does. | `CleanStopTest.exitTrapThatKillsTheExitedServerStopsCleanly` |

## A secret or a process can remain

| Defect | Test |
|---|---|
| If a copy-on-write disk is full from a service's restart until its agent dies, that server can outlive the run. | `AgentRecoveryTest.serviceThatIsInNoRecordDoesNotOutliveTheRun` |
| On a fleet, a secret that a node of `--leave-db-running` prints between the redaction and the log collection reaches the run directory. | `RunningNodeLogTest.secretThatIsLoggedAfterTheRunIsNotServed` |

## A run can exit with 2 although it could be decided

| Defect | Test |
|---|---|
| A lost write is not proven behind more unreadable keys than the sweep can try in `timeouts.recovery`. | `UnreadableKeyScenarioTest.unreadablePagesThatOutlastTheRecoveryTimeoutHideNoLoss` |
| Before Linux 6.15, under a wrapper with a trap, a server's exit code is lost in the last tenth of the stop timeout. | `CleanStopTest.serverThatExitsJustBeforeTheTimeoutStopsCleanlyWithoutPidfds` |
| If one of three recorders loses its disk after another has moved, but before the replacement has heard from both peers, the majority is lost, even if the replaced machine returns intact. | `ReplacementCatchUpTest.usesTheReplacedDiskIfAPeerLosesItsOwnBeforeItAnswers` |
| A worker machine that hangs, and resumes between the final sweep and the seal, can append to keys that the sweep has read. | `SilentProcessScenarioTest.workerOnAHungMachineCannotAppendAfterTheSweep` |

## Commands and reports

| Defect | Test |
|---|---|
| `check` and `export` exit with 254 if one copy of a segment is overwritten while they read it, or is deleted and not among the first 16,384. A second attempt succeeds. | `RunHistoryTest.readsTheSameRowsFromOtherCopiesAfterTheSegmentIsOverwritten` |

## Suspected, and without a test

- Two coordinators may still replace a majority of the recorders, if every recorder that got a move is cut off within about 200 ms, or if the move is made at the first start while no other recorder answers.
- Two active roots of a run with cells are not fenced. One such run agreed on its verdict.
- Above the checker's rate, 114 s of one run's verdict are unexplained. Replays did not reproduce them.
- One run announced a real-time anomaly, and its results had proofs only of the types of process order. The verdict was the same. The fixed loss of order after a recorder's return is the likely cause.
- Rules that are flushed in a fault's last half second are not reported.
- A password of up to three characters is not redacted if a command has it before a separator, as in `PASSWORD=abc;exec`. A `heal` that finishes a run after its password has changed can quote the former one in a log match or an exit's last output.
- A wrapper that hangs in a stop after all other processes have exited passes.
- If a node's start command launches a shared service manager, a daemon of that manager's other services can count for that node.
- A `clients` partition involves every agent with the worker role, so the restart or loss of an idle one ends it early or makes it stuck.
- `stop` in a dead root's directory does not stop its cells, and in a standby's directory it stops only the standby.
- When `heal` collects a cell's results again, it replaces that cell's whole `proofs/`, with any file that a user put there.
- A check with `-a` may pass although it lacks the proof of an announced anomaly that only `-a` forbids.
- The live and the cold check can differ in `stale-read-count` and `contention`. Their verdicts agreed.
- `heal` of an unfinished local run of the second release once reported lost machines.
- `isolate` on `primaries` is without effect, with a misleading reason, if every node is a primary.
- A stuck node that heals after the last sweep, and a node that is not checked and then lost, give 2 where 0 may be possible.

## Random schedules

Every batch of fresh seeds under the stricter oracle:

| Commit | Seeds | Violations |
|---|---|---|
| Before b008833d | 11,000 | 5 |
| b008833d | 49,000 | 21 |
| 2a96edc8, with the fixes of the plan's clock | 9,207 | 3 |
| f3b0220f | 12,000 | 4 |
| Before 70abeceb, while the oracle was narrowed | 14,000, and parts of two batches | 12 |
| 70abeceb | 30,000 | 22 |
| 8e1951ca | 20,000 | 1 |
| f75829d1 | 4,500 | 1 |
| c2d0563c | 3,500 | 0 |

Each violation led to a fix of the product or of the oracle. No batch of 100,000 has been run.

## Weak checks

An independent reviewer read each changed test and oracle. These remain weaker than they should be:

- The simulator's oracle lets a hung or returning agent delay a step for as long as that lasts in a local run, on a coordinator's machine, and beside a long failure of another machine with the same role. It accepts any skip in a cluster that has had a hung readiness check, and does not check a fault's lateness near a failure.
- The simulator has three nodes in a cluster. Its random schedules draw no unreadable keys, and are too short to reach the limit on skipped faults. Scenarios cover both. It [caught 19 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer) before the oracle was tightened.
- The reference store's tests of lost writes count only the crashes that follow an observed commit, so they can see more than their one or two. None uses the default faults. The planted isolation bugs run on 16 keys, and the examples' races are not run for their shipped durations.
- `ClockAuditTest` waits for fast transactions, so it can time out on an overloaded machine.
