# Open defects of the outcome

The state at commit 9a04985. Remove a row when a test shows its fix.

## Wrong exit codes

| Situation | Exit code | Expected | Evidence | Mechanism to change |
|---|---|---|---|---|
| No node can read one key, and other keys lost writes | 2 | 1 | An independent audit, with real processes | A failed read ends a node's reads. `NodeReader`, `ReadResult` and `ClusterSweep` need a result for each key |
| A node's disk is erased near the final stop, after its sweep | 2 | 0, by the oracle | Simulator seeds 111920 and 135669 | Not decided: the product or the oracle may be wrong |
| A stuck node heals, but is unreadable or has lost its data | 2 | Not 2 | Code review; not reproduced | "Lost or stuck" is computed in several classes, at different times |
| After an outage of all processes, a restarted node lacks the marker for `timeouts.reread` | 2 | 1 | `LostWriteTest` with `reread: 1s`, twice on loaded machines. With 15 s it passes 10 of 10, so lag is the probable cause | A restarted node should have `timeouts.recovery` for the marker. The test now uses 15 s |
| A node exits after each restart, with two failures during one fault | 4 | 2 or 3 | Seed 1236 with the draws of commit 3e8b30b | Not diagnosed. Seeds 622 and 4980 also fail with those draws |

## Weak checks

- The simulator [catches 17 of 20 planted defects](run-simulator.md#twenty-defects-from-an-independent-reviewer).
- `ExpectedFindings`, `EvidenceOracle` and `SweepOracle` each have an exemption that is wider than the seed that prompted it.
- Seeds 0 to 99,999 guided the fixes, and so did about 36,000 later ones. Of the fresh seeds 200,000 to 219,999, one fails: 216891 gives `unknown` instead of `valid`, and is not diagnosed.
- Nothing bounds the share of skipped faults. With the default faults, Galera skips about half and the reference database about a third.

## Found by review and not reproduced

- A machine that is lost during or after the seal is named only in the progress log.
- An indeterminate confirming append can delay a proof.
- A worker process that hangs at start-up may fail its cluster.
- Compressed rotated logs are not redacted.

## Special cases to replace

Each replacement would change behaviour, and needs its own simulator run.

| Special case | More general mechanism |
|---|---|
| A fault that its agent could not log is handled twice: by `receivedFaultIds` in the agent, and by `NOT_LOGGED` with `inheritedFaultIds` in the coordinator | The agent's answer to the heal may suffice |
| `NodeSupervisor` awaits an extra report after the final stop, because the one in flight may be older | Reports that carry a sequence number of the last request |
| `WorkerTasks.moveDeadlineMillis` tells a moving worker process from a missing one | A state of `WorkerSlot` |
| `Coverage` counts all appends for a plan of one window | One counter that handles a window shorter than a report's interval |
