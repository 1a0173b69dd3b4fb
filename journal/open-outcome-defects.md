# Open defects

These are the README's [known issues](../README.md#known-issues). Each test is expected to fail, so a fix must remove its annotation and its rows. The `BUG-*.md` file that names a test has the cause.

## A broken database can pass

| Defect | Test |
|---|---|
| A restarted server's exit passes if it comes before the server is found ready, and before a commit through it is reported: for example if the worker process crashes at the same moment. | `RestartExitScenarioTest.exitAfterACommitFailsIfTheWorkerCrashesAtOnce` |
| With several nodes, a restarted server's exit before it is found ready also passes if the client does not report which node served a transaction. | `RestartExitScenarioTest.exitAfterACommitFailsIfTheClientDoesNotSetTheNode` |
| A stop passes if the server exits cleanly, and the trap of a wrapper that polls it then fails with 1. | `CleanStopTest.failedStepOfAPollingWrapperHasItsExitCode` |
| Under a wrapper that translates the stop signal, a shutdown passes that takes up to twice the stop timeout. | `CleanStopTest.slowServerUnderATranslatingWrapperExceedsTheTimeout` |
| Before Linux 6.15, a failed stop passes if a wrapper that cannot be suspended discards the server's exit code, as `supervisord` or a restart loop in Python does. | `CleanStopTest.hungServerThatItsWrapperKillsDoesNotStopCleanlyWithoutPidfds` |
| Before Linux 6.15, a daemon's failed shutdown passes unless its wrapper reports it with a code other than 1 or 127. | `CleanStopTest.trapReportsTheFailureOfItsDaemonWithoutPidfds` |

## A correct database can exit with 4

| Defect | Test |
|---|---|
| `log-patterns` can match a line from before the run if a start command writes it again, as when it trims the log, and the line has no leading timestamp. | `LogFollowerTest.earlierLineOfATrimmedLogDoesNotMatch` |
| `max-outage` counts the time that a worker process needs to start its client program or driver, so the limit must exceed that time. | `TutorialTest.slowStartOfTheClientProgramIsNoOutage` |
| A server that handles SIGTERM without exiting fails its stop if its wrapper stops it without a signal. | `CleanStopTest.serverThatItsWrapperStopsWithoutASignalStopsCleanly` |
| The wrapper `set -e; server & trap 'kill $!' EXIT; wait` fails every stop, because its `kill` does. | `CleanStopTest.exitTrapThatKillsTheExitedServerStopsCleanly` |
| If a node's start command launches a shared service manager, a fault on that node also hits the daemons of services that are no node, and those that another node's service starts before its start command returns. | `DaemonMembershipTest.killExcludesADaemonOfAnotherServiceOfTheManager` |

## A run can exit with 2 although it could be decided

| Defect | Test |
|---|---|
| Under `consistent-view`, a correct Jepsen file with long forks and many unread blind appends can be `unknown`, above all if its lines are not in time order. An exact check is NP-complete, so the search has a budget. | `UnreadAppendOracleTest.concatenatedLogsOfADatabaseWithLongForksAreValid` |

## Rare combinations of failures

| Defect | Test |
|---|---|
| In about 1 of 10,000 simulated runs with failures of the harness, a step took longer than expected or a result was unexpected. One slow sweep is not diagnosed. | `RunSimulationTest.undiagnosedSchedulesKeepTheInvariants` |

## Suspected, and without a test

- Two active roots of a run with cells are not fenced. Three such runs agreed on their verdicts.
- Above the checker's rate, 114 s of one run's verdict are unexplained. Replays did not reproduce them.
- A worker's late commit still gives 2 if a recorder that the coordinator cannot reach accepts it.
- An agent that no successor has reached obeys the replaced coordinator. The successor restarts the workers that this stops, once 19 s after the partition.
- A password of up to three characters is not redacted if a command has it unquoted before `,` or `&`.
- `stop` in a dead coordinator's directory only warns until the standby has taken over. Without a root, it misses a cell under a replacement coordinator.
- A local `heal --clean-up-only` needs the plugin's jar.
- A server's exit code is lost if a running wrapper or `init` reaps it while no agent runs, and so is that of a restarted server that does not listen yet when its wrapper has exited.
- On a full copy-on-write disk, a managed service can outlive the run if its agent lacks permission for `prlimit` on it, or dies during the start command.
- With the root and a cell's coordinators down, `fetch` once missed replacement recorders. `CellPlacementQuery` asks only for the coordinators' manifests.
- The sweep lists keys at most three times, so an indeterminate append that only the last rereads reveal could hide a missing one.
- `RelayFailureTest` once timed out in its first phase, at a load average of 160 on 32 cores.
- One schedule with overlapping failures of two recorders, from a changed generator, skipped a fault without a known reason.
- A standby that is cut off with a second agent before the first epoch can move a recorder as at a first start.
- One starved run, which was `unknown` anyway, reported an outage of 13.2 s for a database that never failed. Another had 12 unread exit codes after an agent's crash.
- If recorders of an earlier release still run, `heal` gives `unknown` after 180 s without naming the version.
- A worker process that moves back to the agent of its former process was twice seen to start twice, which may shorten a measured outage.
- A log pattern with `^` misses a line that follows an unterminated one and a hole of NUL bytes.
- `heal` of an unfinished local run of the second release once reported lost machines.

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

Each diagnosed violation led to a fix of the product or of the oracle, or to a known issue.

## Weak checks

An independent reviewer read each changed test and oracle. These remain weaker than they should be:

- The simulator's oracle lets a hung agent delay a step for as long as that lasts in a local run, on the machine of a coordinator without a standby, and beside a long failure of another machine with the same role. It does not check a fault's lateness near a full disk, near most fixed faults, or near a failure of a coordinator, of its nodes' machines or of two recorders.
- The oracle's `mayLoseCommit` lets a server that exits after a commit pass if any part of the harness fails within 5 s.
- About 1 in 1,000 schedules reaches the limit on skipped faults. The simulator [caught 19 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer) before its oracle was tightened, and they were not planted again.
- The tests of the reference store's stale reads use 1,000 ms of staleness; only `ClockAuditTest` has the default of 50 ms. `TutorialTest` counts only the crashes that follow an observed commit, so it can see more than one. The examples' races are not run for their shipped durations.
- `ClockAuditTest` waits for fast transactions, so it can time out on an overloaded machine.
