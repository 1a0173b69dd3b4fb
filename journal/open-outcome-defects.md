# Open defects

These are the README's [known issues](../README.md#known-issues). Each test is expected to fail, so a fix must remove its annotation and its rows. The `BUG-*.md` file that names a test has the cause.

## Recorded operations can be lost

| Defect | Test |
|---|---|
| If a recorder's machine is away for over 150 s while a peer restarts with an old disk, and the writers of what only it had have ended too, that is lost without a gap. The run is `unknown` if a read shows a lost append, and can pass otherwise. | `RecorderReplacementScenarioTest.intactDiskIsKeptAfterALongOutageWhileARestartedPeerMayHaveAnOldOne` |

## A broken database can pass

| Defect | Test |
|---|---|
| Under the snapshot isolation models and `consistent-view`, a Jepsen file or a run without a sweep can pass although every order of its unread blind appends violates the model. An exact check is NP-complete, so only pairs of appends are tried. | `CycleAnomalyTest.violationUnderEveryOrderOfThreeUnreadAppendsDoesNotPass` |
| While the recorders are partitioned, a cycle that needs real-time order on both sides is not found. | `PartitionedRunTest.provesACycleWithARealtimeEdgeOnEachSide` |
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
| A restart loop that is piped to `tee` can fail its stop if the server shuts down slowly. | `CleanStopTest.serverThatAPipedLoopRestartsGetsItsOwnTimeout` |
| If a node's start command launches a shared service manager, a fault on that node also hits the daemons of the manager's other services. | `DaemonMembershipTest.killExcludesADaemonOfAnotherServiceOfTheManager` |

## A process can remain

| Defect | Test |
|---|---|
| If a copy-on-write disk is full from the restart of a service under a service manager until its agent dies, that server can outlive the run. | `AgentRecoveryTest.cleanupStopsAManagedServiceThatIsInNoRecord` |

## A run can exit with 2 although it could be decided

| Defect | Test |
|---|---|
| If one of three recorders loses its disk after another has moved, but before the replacement has heard from both peers, the majority is lost, even if the replaced machine returns intact. | `ReplacementCatchUpTest.usesTheReplacedDiskIfAPeerLosesItsOwnBeforeItAnswers` |
| If every recorder that got a move is cut off within about 200 ms, and returns just as another coordinator moves a second recorder, the majority is lost although no disk is. | `ConcurrentMoveTest.majoritySurvivesTheMovesOfTwoCoordinators` |
| If a fleet's only coordinator is cut off with a recorder for `timeouts.recorder-majority` while the workers go on, `heal` may count the duration only until that coordinator gave up. | `CutOffCoordinatorScenarioTest.durationIncludesTheWorkloadAfterTheCoordinatorGaveUp` |

## Rare combinations of failures

| Defect | Test |
|---|---|
| If the coordinator and all worker machines are lost, the successor waits `timeouts.startup` for workers, which delays even the verdict of a proven anomaly. | `AnnouncedAnomalyScenarioTest.successorDoesNotAwaitWorkersWhoseMachinesAreLost` |
| In 18 of 100,000 simulated runs with failures of the harness, the result or its timing was not the expected one. Four failed `convergence` for a node that may be correct. None is diagnosed. | `RunSimulationTest.undiagnosedSchedulesKeepTheInvariants` |

## Suspected, and without a test

- Two active roots of a run with cells are not fenced. Three such runs agreed on their verdicts.
- Above the checker's rate, 114 s of one run's verdict are unexplained. Replays did not reproduce them.
- One run announced a real-time anomaly, and its results had proofs only of the types of process order. The verdict was the same. The fixed loss of order after a recorder's return is the likely cause.
- One overloaded run missed a stale read of 650 ms, with a reported bound of 714 ms. Overloaded runs with relays had up to 111 transactions without order for over 0.5 s.
- A restarted recorder reports itself complete before it hears a writer, so an overdue replacement could precede the detection of an old disk.
- A worker's late commit still gives 2 if a recorder that the coordinator cannot reach accepts it, or if the worker hangs only in the final probe.
- `rate` is exceeded while a worker moves: one run had 6,496 transactions instead of 6,000.
- An agent that no successor has reached obeys the replaced coordinator. The successor restarts the workers that this stops, once 19 s after the partition.
- Only the wrapper's code counts for a server that the wrapper starts again during a stop, or that it reaps while the agent is down. A command that hangs after the server's exit is killed without a failure.
- An agent's crash during a stop gives 2 under some correct wrappers, such as a restart loop.
- A report with a replaced worker's statuses is applied to its replacement. One run restarted a process twice.
- A password of up to three characters is not redacted if a command has it unquoted before `,` or `&`.
- `stop` in a dead coordinator's directory only warns until the standby has taken over. Without a root, it misses a cell under a replacement coordinator.
- A local `heal --clean-up-only` needs the plugin's jar.
- Machines without nodes that are lost in the last `timeouts.agent` before the results are not named in them.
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

Each diagnosed violation led to a fix of the product or of the oracle, or to a known issue.

## Weak checks

An independent reviewer read each changed test and oracle. These remain weaker than they should be:

- The simulator's oracle lets a hung agent delay a step for as long as that lasts in a local run, on the machine of a coordinator without a standby, and beside a long failure of another machine with the same role. It does not check a fault's lateness near a full disk, near most fixed faults, or near a failure of a coordinator, of its nodes' machines or of two recorders.
- The oracle's `restartsWithoutQuorum` permits a failure of `node-exits` without checking that a majority runs, and `lacksRouteToOnlyNode` accepts a broken route in only a part of the probe.
- About 1 in 1,000 schedules reaches the limit on skipped faults. The simulator [caught 19 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer) before its oracle was tightened, and they were not planted again.
- The tests of the reference store's stale reads use 1,000 ms of staleness; only `ClockAuditTest` has the default of 50 ms. `TutorialTest` counts only the crashes that follow an observed commit, so it can see more than one. The examples' races are not run for their shipped durations.
- `ClockAuditTest` waits for fast transactions, so it can time out on an overloaded machine.
