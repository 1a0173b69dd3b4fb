# Open defects

These are the README's [known issues](../README.md#known-issues). Each test is expected to fail, so a fix must remove its annotation and its rows. The file in `bugs/` that names a test has the cause.

## A broken database can pass

| Defect | Test |
|---|---|
| A restarted server's exit before it is found ready passes if it dies in its first transaction. | `RestartExitScenarioTest.exitInTheFirstTransactionFails` |
| It also passes if no report of its commit survives, as when the worker's machine fails at that moment. | `RestartExitScenarioTest.exitAfterACommitFailsIfTheWorkersMachineFailsAtOnce` |
| It also passes if the process before or after it may have served that commit. | `RestartExitScenarioTest.exitAfterACommitThatStartedBeforeTheCrashFails` |
| With several nodes, it also passes if the client does not report which node served a transaction. | `RestartExitScenarioTest.exitAfterACommitFailsIfTheClientDoesNotSetTheNode` |
| It also passes if a service's start command launches the server again, and succeeds. | `NodeJournalTest.serverThatAStartCommandReplacesIsAFailedStart` |
| A restarted server's exit passes if its only successful readiness check came just before its agent reported it, and it then lost its quorum until the exit. | `UnmarkedNodeExitScenarioTest.exitRightAfterAQuorumReturnsFailsNodeExits` |
| A stop passes if the server exits cleanly, and the trap of a wrapper that polls it then fails with 1. | `CleanStopTest.failedStepOfAPollingWrapperHasItsExitCode` |
| Under a wrapper that translates the stop signal, a shutdown passes that takes up to twice the stop timeout. | `CleanStopTest.slowServerUnderATranslatingWrapperExceedsTheTimeout` |
| Before Linux 6.15, a failed stop passes if a wrapper that cannot be suspended discards the server's exit code, as `supervisord` or a restart loop in Python does. | `CleanStopTest.hungServerThatItsWrapperKillsDoesNotStopCleanlyWithoutPidfds` |
| Before Linux 6.15, a daemon's failed shutdown passes unless its wrapper reports it with a code other than 1 or 127. | `CleanStopTest.trapReportsTheFailureOfItsDaemonWithoutPidfds` |

## A correct database can exit with 4

| Defect | Test |
|---|---|
| `log-patterns` can match a line from before the run if a start command writes it again, as when it trims the log, and the line has no leading timestamp. | `LogFollowerTest.earlierLineOfATrimmedLogDoesNotMatch` |
| A server that handles SIGTERM without exiting fails its stop if its wrapper stops it without a signal. | `CleanStopTest.serverThatItsWrapperStopsWithoutASignalStopsCleanly` |
| The wrapper `set -e; server & trap 'kill $!' EXIT; wait` fails every stop, because its `kill` does. | `CleanStopTest.exitTrapThatKillsTheExitedServerStopsCleanly` |
| If a node's start command launches a shared service manager, a fault on that node also hits the daemons of other services that the manager starts before that command returns. | `DaemonMembershipTest.killExcludesADaemonOfAnotherServiceOfTheManager` |
| A correct node that exits in its recovery from a reboot fails `convergence` if its starts together take longer than `timeouts.recovery`. Raise that timeout. | `RepeatedRecoveryScenarioTest.twoRecoveriesThatAreEachWithinTheTimeoutPass` |

## A run can exit with 2 although it could be decided

| Defect | Test |
|---|---|
| Under `consistent-view`, a correct Jepsen file with long forks and many unread blind appends can be `unknown`, above all if its lines are not in time order. An exact check is NP-complete, so the search has a budget. | `UnreadAppendOracleTest.concatenatedLogsOfADatabaseWithLongForksAreValid` |
| A worker process that resumes with a commit between the final sweep and the seal makes the run `unknown` if one recorder has not heard that its stream is closed. | `ClosedStreamTest.sealOmitsABatchThatAMajorityRefuses` |
| If one of three recorder machines is lost and another reboots between the run log's last acknowledgement and the stored seal, the lost recorder is not replaced, and the run ends unsealed. | `RecorderReplacementScenarioTest.lostRecorderMovesIfAPeerRebootsAfterTheLastRecordIsDurable` |

## A process can outlive the run

| Defect | Test |
|---|---|
| On a full copy-on-write disk, a service manager's service outlives the run if its agent dies during the start command, or may not run `prlimit` on it and dies later. | `DaemonMembershipTest.managedServiceOfAnUnrecordedStartCommandIsKilled` |
| A daemon escapes faults and outlives the run if a wrapper that runs its server under `setsid` starts it after the start command has returned. So does one that a service under another node's service manager starts before its own start command has returned. | `DaemonMembershipTest.killReachesALaterDaemonOfAWrapperThatCallsSetsid` |

## Suspected, and without a test

- Above the checker's rate, 114 s of one run's verdict are unexplained. Replays did not reproduce them.
- The recorders once stalled for 19 s at 450,000 transactions a second. The [cause](recorder-overload.md) is not isolated.
- By reading, the exit code of a restarted server is not judged if it does not listen yet when its wrapper has exited in a stop.
- By reading, an exit before readiness passes if a wrapper replaces a server that listened for under 200 ms or that an earlier agent started, or during a service's start command outside a heal.
- By reading, an agent that restarts forgets where a node's last launch begins in its output, so earlier output might excuse an exit.
- By reading, before Linux 6.15 a temporary server that commits on the node's port during a restart fails `node-exits` even if it stops cleanly.
- By reading, commits that a killed worker process had not recorded can cover a window that they miss by about 1 s.
- By reading, a hung node whose heal is confirmed only in the final stop passes if `node-exits` is off together with `durability` or `convergence`.
- By reading, the sweep can miss a loss that an indeterminate append hides if its confirming task repeated an attempt. The checker's proof is unaffected.
- By reading, `fetch` in a run directory that missed a recorder's move counts the old location toward an unsealed history's majority.
- With `workers-per-program: 1`, a correct database failed `max-outage` when three of four client programs took 14 s to start. It was seen once on each of two commits, and is not diagnosed.
- `heal` does not seal an invalid run that ended unsealed, so by reading the other models stay `unknown`.
- A target's readiness deadline that passes while its machine reboots, before it is declared lost, counts as missed.
- One starved run had 12 unread exit codes after an agent's crash. Five attempts did not reproduce them.
- One schedule with overlapping failures of two recorders skipped a fault without a known reason. 3,000 such schedules did not reproduce it.
- `RelayFailureTest` once timed out at a load average of 160 on 32 cores. It passed beside 5 and 15 busy loops a core.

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
| be44e620 | 20,300 | 5 |
| Before 949bcb02, while the schedules were extended | 19,100 | 38 |
| 949bcb02 | 20,000 | 9 |
| 9a866af9 | 35,300 | 7 |
| f035cc49 | 25,500 | 7 |
| aa0dd121 | 8,000 | 3 |
| 0b27bfea | 34,500 | 8 |
| 0b27bfea, with e5f65f1d and 3027e287 | 22,900 | 3 |
| bd0c27fc | 8,700 | 0 |
| dadf5a12 | 100,000 | 18 |
| 77b7f228 | 44,900 | 6 |
| 5a83aa69 | 40,000 | 5 |
| dcc46690, partly with uncommitted fixes | 70,000 | 8 |
| 5069ccae, with uncommitted fixes | 27,000 | 5 |
| defb0a1d and later, half with overlapping failures of two recorders | 9,000 | 2 |
| 85e34d40 | 21,100 | 3 |
| 6a0fb687 | 2,500 | 0 |
| About 274fbedd | 37,300 | 2 |
| 5471d12c | 6,100 | 6 |
| 443c7d61 | 123,800 | 4 |
| 0fcf3a1c | 24,200 | 2 |
| 2354e690 | 65,900 | 5 |
| c4c54ae4 | 95,400 | 9 |
| 9a3373b5 | 28,200 | 2 |
| Single fixes between 5471d12c and 16e3b10b, in batches of 700 to 5,000 | About 21,000 | 0 |

Each diagnosed violation led to a fix of the product, the oracle or a document, or to a known issue. The oracle still reports seed 4857817, whose result is as documented.

## Weak checks

An independent reviewer read each changed test and oracle. These remain weaker than they should be:

- The simulator's oracle lets a hung agent delay a step for as long as that lasts in a local run, on the machine of a coordinator without a standby, and beside a long failure of another machine with the same role. It does not check a fault's lateness near a full disk, near most fixed faults, or near a failure of a coordinator, of its nodes' machines or of two recorders.
- The random schedules never cut off several machines together, so they missed [a lost history](bugs/partition-at-first-start-forks-history.md). [1,500 such partitions](cut-off-agents.md) were run once, with fewer checks.
- Four of the [oracle's corrections](oracle-errors.md) are slightly wider than their documents. `PlantedDefectTest` catches the mutant of `moveCutOffProcesses` with a fixed scenario, so it does not show that random schedules reach it.
- About 1 in 1,000 schedules reaches the limit on skipped faults. The simulator [caught 19 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer) before its oracle was tightened, and they were not planted again.
- The tests of the reference store's stale reads use 1,000 ms of staleness; only `ClockAuditTest` has the default of 50 ms. `TutorialTest` counts only the crashes that follow an observed commit, so it can see more than one. The examples' races are not run for their shipped durations.
- `ClockAuditTest` waits for fast transactions, so it can time out on an overloaded machine.
