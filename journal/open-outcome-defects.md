# Open defects

These are the README's [known issues](../README.md#known-issues). Each test is expected to fail, so a fix must remove its annotation and its rows. The `BUG-*.md` file that names a test has the cause.

## A broken database can pass

| Defect | Test |
|---|---|
| Under the snapshot isolation models and `consistent-view`, a Jepsen file or a run without a sweep can pass although every order of its unread blind appends violates the model. An exact check is NP-complete. | `CycleAnomalyTest.violationUnderEveryOrderOfUnreadAppendsDoesNotPass` |
| After a node's `isoproof exit-watcher` was killed, as with the whole harness, an error code in that node's shutdown goes unnoticed. | `CleanStopTest.failedStopIsNotCleanAfterTheExitWatcherWasKilled` |

## A secret or a process can remain

| Defect | Test |
|---|---|
| If a copy-on-write disk is full from a node's restart until its agent dies, that server outlives the run. | `AgentServiceTest.nodeThatIsRestartedWithoutARecordDoesNotOutliveTheRun` |

## A run can exit with 2 although it could be decided

| Defect | Test |
|---|---|
| An agent that crashes during a node's slow stop or a service's slow start stays away until that ends. Its other faults can outlast their leases meanwhile. | `FaultStateMachineTest.restartDoesNotWaitForASlowHeal` |
| A lost write is not proven behind more unreadable keys than the sweep can try in `timeouts.recovery`. | `UnreadableKeyScenarioTest.unreadablePagesThatOutlastTheRecoveryTimeoutHideNoLoss` |
| Under a wrapper script with a trap, a server's exit code is lost if it exits in the last tenth of the stop timeout. | `CleanStopTest.serverThatExitsJustBeforeTheTimeoutStopsCleanly` |

## Commands and reports

| Defect | Test |
|---|---|
| `check` and `export` exit with 254 if one copy of a segment is overwritten while they read it, or is deleted and not among the first 16,384. A second attempt succeeds. | `RunHistoryTest.readsTheSameRowsFromOtherCopiesAfterTheSegmentIsOverwritten` |

## Suspected, and without a test

- Two coordinators may still replace a majority of the recorders, if every recorder that got a move is cut off within about 200 ms, or if the move is made at the first start while no other recorder answers.
- Two active roots of a run with cells are not fenced. One such run agreed on its verdict.
- Above the checker's rate, 114 s of one run's verdict are unexplained. Replays did not reproduce them.
- One run announced a real-time anomaly, and its results had proofs only of the types of process order. The verdict was the same.
- Rules that are flushed in a fault's last half second are not reported.
- A password of up to three characters is not redacted if a command has it before a separator, as in `PASSWORD=abc;exec`. A `heal` that finishes a run after its password has changed can quote the former one in a log match or an exit's last output.
- A wrapper that hangs in a stop after all other processes have exited passes.
- If a node's start command launches a shared service manager, a daemon of that manager's other services can count for that node.
- A `clients` partition involves every agent with the worker role, so the restart or loss of an idle one ends it early or makes it stuck.
- `stop` in a dead root's directory does not stop its cells, and in a standby's directory it stops only the standby.
- When `heal` collects a cell's results again, it replaces that cell's whole `proofs/`, with any file that a user put there.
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

Of the last 24, four were defects that are fixed, seven show known issues, and eleven were errors of the oracle. Two have no test: in seed 1044046 a stuck pause of the only worker leaves the sweep to `heal`, and seed 1033043 only exceeds the oracle's time limit.

## Weak checks

An independent reviewer read each changed test and oracle. These remain weaker than they should be:

- The simulator's oracle excuses a skipped fault near any failure of the coordinator, a full disk or a fixed fault of an agent. It does not compare the committing windows after a pause of the plan's clock, and lets a hung or returning agent delay a step for as long as that lasts. It grants every cluster 400 ms for each short page of any cluster.
- The simulator has three nodes in a cluster. Its random schedules draw no unreadable keys, and are too short to reach the limit on skipped faults. Scenarios cover both. It [caught 19 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer) before the oracle was tightened.
- The reference store's tests of lost writes count only the crashes that follow an observed commit, so they can see more than their one or two. None uses the default faults. The planted isolation bugs run on 16 keys, and the examples' races are not run for their shipped durations.
- `ClockAuditTest` waits for fast transactions, so it can time out on an overloaded machine.
