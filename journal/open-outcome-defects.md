# Open defects

These are the README's [known issues](../README.md#known-issues). Each test is expected to fail, so a fix must remove its annotation and its rows. The `BUG-*.md` file that names a test has the cause.

## A broken database can pass

| Defect | Test |
|---|---|
| Under the snapshot isolation models and `consistent-view`, a Jepsen file or a run without a sweep can pass although every order of its unread blind appends violates the model. An exact check is NP-complete. | `CycleAnomalyTest.violationUnderEveryOrderOfUnreadAppendsDoesNotPass` |
| After a node's `isoproof exit-watcher` was killed, as with the whole harness, an error code in that node's shutdown goes unnoticed. | `CleanStopTest.failedStopIsNotCleanAfterTheExitWatcherWasKilled` |
| `log-patterns` misses what a start command writes over a log, if the log had the same bytes before the run. | `LogFollowerTest.fileThatIsOverwrittenWithItsOwnContentIsReadAgain` |
| `log-patterns` misses the first lines of an empty log that is truncated and compressed before the next poll. | `LogFollowerTest.firstLineOfAnEmptyLogIsReadFromACompressedCopy` |
| If the coordinator and all workers fail together, the successor repeats part of the plan. If the workers fail again there, a fault without load counts as coverage. | `PlanClockScenarioTest.faultIsNoCoverageIfTheWorkerFailsAgainInTheRepeatedPartOfThePlan` |

## A secret or a process can remain

| Defect | Test |
|---|---|
| If a password has changed since the run, or the command that held it was edited, `heal` leaves the former one in the node logs. | `SecretsTest.cleanUpLeavesNoFormerValueOfASecretInTheLogs` |
| If a copy-on-write disk is full from a node's restart until its agent dies, that server outlives the run. | `AgentServiceTest.nodeThatIsRestartedWithoutARecordDoesNotOutliveTheRun` |

## A run can exit with 2 although it could be decided

| Defect | Test |
|---|---|
| An agent that crashes during a node's slow stop or a service's slow start stays away until that ends. Its other faults can outlast their leases meanwhile. | `FaultStateMachineTest.restartDoesNotWaitForASlowHeal` |
| A lost write is not proven behind more unreadable keys than the sweep can try in `timeouts.recovery`. | `UnreadableKeyScenarioTest.unreadablePagesThatOutlastTheRecoveryTimeoutHideNoLoss` |
| A fault does not count as coverage if the coordinator hangs from its effect until after the workload. | `PlanClockScenarioTest.faultIsCoverageIfTheCoordinatorHangsBeforeItsConfirmation` |
| Under a wrapper script with a trap, a server's exit code is lost if it exits in the last tenth of the stop timeout. | `CleanStopTest.serverThatExitsJustBeforeTheTimeoutStopsCleanly` |

## Commands and reports

| Defect | Test |
|---|---|
| A replica that skipped an append can be listed as passed, if every node shows that append late. The run still exits with 1. | `DivergedReplicaScenarioTest.replicaThatSkippedAnAppendIsNeverPassed` |
| `check` and `export` exit with 254 if one copy of a segment is overwritten while they read it, or is deleted and not among the first 16,384. A second attempt succeeds. | `RunHistoryTest.readsTheSameRowsFromOtherCopiesAfterTheSegmentIsOverwritten` |

## Suspected, and without a test

- Two coordinators may still replace a majority of the recorders, if every recorder that got a move is cut off within about 200 ms, or if the move is made at the first start while no other recorder answers.
- Two active roots of a run with cells are not fenced. One such run agreed on its verdict.
- Above the checker's rate, 114 s of one run's verdict are unexplained. Replays did not reproduce them.
- One run announced a real-time anomaly, and its results had proofs only of the types of process order. The verdict was the same.
- Rules that are flushed in a fault's last half second are not reported. A hung initialization command, and the daemons of a start command that fails, are not killed.
- `databaseTransactionId` is stored without redaction, and `Pwd=` is not recognized as a secret at the start of an option or after a space.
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

Of the last 24, four were defects that are fixed, seven show known issues, and eleven were errors of the oracle. Two have no test: in seed 1044046 a stuck pause of the only worker leaves the sweep to `heal`, and seed 1033043 only exceeds the oracle's time limit.

## Weak checks

An independent reviewer read each changed test and oracle. These remain weaker than they should be:

- The simulator's oracle excuses a skipped fault near any failure of the coordinator, a full disk or a fixed fault of an agent. It does not compare the committing windows after a pause of the plan's clock, and lets a hung or returning agent delay a step for as long as that lasts. It grants every cluster 400 ms for each short page of any cluster.
- The simulator has three nodes in a cluster. Its random schedules draw no unreadable keys, and are too short to reach the limit on skipped faults. Scenarios cover both. It [caught 19 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer) before the oracle was tightened.
- The tests of lost writes count only the crashes that follow an observed commit, so they can see more than their one or two. None uses the default faults. The planted isolation bugs run on 16 keys, and the examples' races are not run for their shipped durations.
- `ClockAuditTest` waits for fast transactions, so it can time out on an overloaded machine.
- No test covers the calls that apply `keep-runs` after a run, or that keep a recorder from using another run's directory. Their logic is tested.
