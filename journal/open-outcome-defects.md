# Open defects

The README's [known issues](../README.md#known-issues) are the open bugs.

## Without a wrong outcome or a test

- By reading, the sweep's own result can miss a loss if an unanswered confirming append to the same key never commits. The checker's proof is unaffected.
- The exit of a refused run takes 180 s longer if its coordinator is killed meanwhile. `pid-command` with a foreground start command ends as `unknown`, without naming the fix.
- A killed or hung reader leaves up to 1,024 invocations without operations in the count of indeterminate transactions.
- The reference store does not refuse a data directory in its former format.
- A volume's file that another program first opens between the final stop and the run's end is printed as stuck, but is not in the outcome.
- A live count of cycles can fall for a moment [during the final check](live-throughput.md). The result has the exact count.
- `saturated: database` only means that a node's machine is 95% busy, also if other programs load it.
- An `upgrade` step has no effect if its machine is lost or reboots before the stop.
- If a machine is lost before its node is first ready, and returns during the final stop, the run is `unknown`.
- If `--set` declared `database.command-faults`, `heal` advises options that it then rejects.
- Three reference nodes with `skipped-fsync` once elected no leader within 3 minutes of a power loss of all.
- One of 15 runs of `benchmarks/many-clusters` was `unhealthy` after a complete sweep. Its reason was not kept, and the benchmark's delaying relay may be the cause.
- With real-time order or the default `all-models: true`, an overloaded run's final check [grows with its history](cell-verdict.md).
- [The hunt](hunt.md) lists what `explain` left out. On sharded MongoDB, `read-from: replicas` reports that no replica was tested.
- Maven caches the API's version 0.1.0, so a plugin's build keeps using it after a newer archive with the same version is unpacked.
- With `faults.concurrency`, a short run can be `unknown` because of skipped faults.
- MongoDB once failed the conformance check `blocking` at a load average of about 120: 1 of 193 transactions was still blocked 4 s after its timeout and an interrupt. The cause is unknown.
- Above the checker's rate, 114 s of one run's verdict are unexplained. Replays did not reproduce them.
- The recorders once stalled for 19 s at 450,000 transactions a second. The [cause](recorder-overload.md) is not isolated.

## Closed suspicions

| Suspicion | Result | Test |
|---|---|---|
| A restarted server's code is not judged if its wrapper exits first. A temporary server fails `node-exits` before Linux 6.15 | Gone with the [code that inferred the server](process-supervision.md) | |
| An exit passes if a wrapper replaces the server, or in a service's start outside a heal | Such a wrapper is refused, and that start is journaled | `NodeContractTest.everyUnrequestedExitHasItsCode` |
| A restarted agent forgets where a launch's output begins | Fixed | `NodeContractTest.exitWithoutAnAgentHasItsCodeAndOnlyItsOwnOutput` |
| A starved run had 12 unread exit codes | Never reproduced. The watcher with its 5 s timeout is gone | `NodeContractTest.starvedMonitorNeitherLosesACodeNorFailsAStop` |
| A hung node passes if it heals in the final stop and checks are off | Real, and fixed | `HealInFinalStopScenarioTest.hungNodeDoesNotPassWhicheverChecksAreOff` |
| A readiness deadline passes during a reboot | Real, and fixed | `RebootInRecoveryScenarioTest` |
| A repeated confirming append hides a loss from the sweep | Real, and fixed. The checker had proven the loss in each case | `RevealedAppendScenarioTest.lostAppendIsConfirmedIfTheConfirmingTaskRepeatsAnAttempt` |
| `fetch` counts a moved recorder's old location | Real, and fixed | `DamagedHistoryTest.copyOfAReplacedRecorderDoesNotCountTowardTheMajority` |
| `heal` does not seal an invalid run | Real in local runs, and fixed | `HarnessFailureTest.healSealsAnInvalidRunThatEndedWithoutItsRecorders` |
| A killed worker's unrecorded commits cover a window that they miss | Gone with [the second source of coverage](run-coverage.md), except in stored runs | `CheckOutcomeTest.windowAfterTheLastCommitDoesNotCount` |
| `max-outage` fails if three of four client programs start slowly | Real, and fixed: the marker's append took the only fast program | `ProgramPoolTest` |
| A fault was skipped under failures of two recorders | Its seed was not recorded. No skip in a grid of 568 such outages, and no unexplained one in 4,000 directed schedules | `RecorderOutageScenarioTest` |
| `RelayFailureTest` timed out at a load average of 160 | Not reproduced at about 150. By reading, a writer keeps the slow direct route while no relay answers within 120 ms, which costs only time | |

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
| 327f0afc, with the strict rule on exits | About 16,000 | 2 |
| eaecbef1 and later, with the workers' counts | 7,000 | 2 |
| 8ed2d3f3, with the monitor and the key layout | 5,000 | 0 |
| c1070145 | 16,000 | 0 |
| Before b7feb5b3, from seed 13,000,000 | 19,000 | 5 |
| Before 6bdbf29a, with readers and overlapping faults | 3,000 | 9 |
| With the sweep's sealed steps and readers | 7,000 | 1 |
| a1447458 | 14,000 | 1 |
| 16995813 | 70,000 | 28 |

Each diagnosed violation led to a fix of the product, the oracle or a document, or to a known issue. Of the last two batches', two were [the product's](final-sweep.md), and neither changed its run's verdict. Most others are skips that the oracle did not expect, and not each of those was traced.

## Weak checks

An independent review covered each changed test and oracle. These remain weaker than they should be:

- `RunSimulationTest` draws its failures from the random stream of its message delays, so protocol changes alter its regression seeds. Of 84, these inject other failures than at 0c36e30, and need directed scenarios: 567901, 1060419, 2006966, 2020287, 2078368, 3301939, 3318428, 3417668, 3576182, 3612680, 3663933, 4517298, 4614831 and 4625339.
- The simulator has no volumes, index queries or `long` workers.
- The MariaDB examples that should be valid may show that server's rare cycles of `rw` and `wr` edges, [at declared rates](real-databases.md#a-long-fork-on-one-mariadb-node). `DatabaseExampleTest` would miss a false alarm of that kind and rate.
- The oracle is [still wrong on four seeds](oracle-errors.md), and its rules for skips beside an absent agent and for a recorder's lease are slightly wider than they need to be.
- On a loaded machine, two scenarios of `bin/audit` fail because [their observer misses a short fault](audit.md#the-repetition-on-the-last-code). CI does not run them.
- `FleetRunTest` gives a reader 30 s to start, so no system test uses one at the default settle time.
- The planner's estimate of a history's size counts a bucket's reads as one. That matches the measured rotation, but was not measured for larger buckets.
- `FaultObserver`, `ProcessFaultTest` and `FaultWatchTest` can skip a case even if `CI` is set.
- `DatabaseExampleTest` gives MariaDB at least 15 s and PostgreSQL 12.3 at least 30 s, since their examples use the rotation.
- The simulator's oracle lets a hung agent delay a step for as long as that lasts in a local run, on the machine of a coordinator without a standby, and beside a long failure of another machine with the same role. It does not check a fault's lateness near a full disk, near most fixed faults, or near a failure of a coordinator, of its nodes' machines or of two recorders.
- The random schedules never cut off several machines together, so they missed [a lost history](bugs/partition-at-first-start-forks-history.md). [1,500 such partitions](cut-off-agents.md) were run once, with fewer checks.
- Four of the [oracle's corrections](oracle-errors.md) are slightly wider than their documents. `PlantedDefectTest` catches the mutant of `moveCutOffProcesses` with a fixed scenario, so it does not show that random schedules reach it.
- About 1 in 1,000 schedules reaches the limit on skipped faults. The simulator [caught 19 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer) before its oracle was tightened, and they were not planted again.
- The tests of the reference store's stale reads use 1,000 ms of staleness; only `ClockAuditTest` has the default of 50 ms. `TutorialTest` counts only the crashes that follow an observed commit, so it can see more than one. The examples' races are not run for their shipped durations.
- `ClockAuditTest` waits for fast transactions, so it can time out on an overloaded machine.
