# Open defects of the outcome

No case is known in which a broken database or an empty test exits with 0, or a correct database with 1. Remove a row when a test shows its fix.

## Simulator seeds that fail

These are from the fresh seeds 600,000 to 701,999 on `91143a8`, of which two shards of 17,000 were read before they ended. None is diagnosed.

| Seeds | Violation |
|---|---|
| 619357, 629239 | **Exit code 3**, where the oracle expects 0 (or 2, for the first) |
| 629186, 639589 | Nothing explains a stuck part of a fault |
| 607489 | Nothing justifies a node's exemption as stuck |
| 675608 | A prompt cluster's sweep takes 12.4 s |

The fresh seeds from 500,000 had no violation about stuck faults on `fda7f77`, so `fbbdca1` and `09b7956` are suspects. Each fresh 100,000 so far has had about six violations, most of them defects of the product.

For seed 567901, counting only the hosts of the last two passes against a silent node was tried first. About one schedule in 400 then failed, because a node that refuses all reads stayed not checked. A host now counts once it has failed in two passes.

## Exit code 2 where more effort could decide

Each of these runs lacks evidence, and says so. All but the first were found by reading, and are not reproduced.

| Situation | Possible instead | Mechanism to change |
|---|---|---|
| A node's agent is absent through the final stop, and returns while the logs are still awaited (simulator seed 216891) | 0 | The timeline and `LogMonitor` should share one deadline |
| Every node fails a whole page of at least 2,000 keys, or two consecutive keys hang, and later keys lost writes | 1 | [A node that fails that much is given up](unreadable-keys.md) |
| A standby that is still partitioned when it finishes reports `unknown`, whatever the active coordinator found | The run's exit code | It cannot know the outcome |
| A stuck node heals after the last sweep, and its plugin only routes its reads elsewhere | 0 | The plugin should declare the node unreadable |
| The sweep left a node not checked, and its machine is lost afterwards | 0 | Exempting that status could hide an unconfirmed missing append |

## Weak checks

- The simulator [catches 19 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer).
- Its oracle excuses inexact times under a hung agent or coordinator. Its random schedules draw no unreadable keys, and are too short to reach the limit on skipped faults. Scenarios cover both.
- A skipped fault leaves the plan within `timeouts.heal` + 2 x `timeouts.recovery` of the previous one. So a run of up to 7 minutes can pass with one effective fault. The summary counts the skips.

## Other

- A machine that is found lost after the results are written is named only in the progress log.
- An indeterminate confirming append of another worker process can delay a proof.
- An `OpenRun` without an epoch, from a standby that was cut off, appears to divert an agent's reports from the active coordinator.
- Simulator seed 577008 exceeds the oracle's 10 s for a prompt sweep, because pages of 3 keys need 12 queries. Its outcome is right.
- `CatchUp` can keep asking a source whose log stays uncompacted for segments, instead of trying another peer. It resumes when that backlog drains.
- The root has no deadline for a cell of one agent whose coordinator and supervisor are both stopped.
- `heal` says "its data is not this run's" also of a replica that stalled before it applied the marker.
- `heal` of a run on the machine's network does not reserve its ports again.
- `WriteProbes.confirmKeys` returns `UNREAD` when it is cancelled. That is safe only because `TaskQueue` discards such results.
- `NOT_LOGGED` with `inheritedFaultIds` [stays on purpose](late-losses-and-hung-starts.md).
