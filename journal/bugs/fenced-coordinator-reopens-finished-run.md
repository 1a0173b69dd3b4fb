# A replaced coordinator reopened a finished run

**Found by** an independent audit of fleets under failures. It also showed in 3 of 74 random runs. The related defects below were found by reading.

**How it showed.** A coordinator was cut off, its standby finished the run, and the link returned. The agents then served the run again, and `fetch` found no history.

**Cause.** `AgentService.openRun` created the run before it checked the epoch, and an agent forgot a run as soon as it had ended. A coordinator without an epoch even counted up until an agent accepted its guess.

**Fix.** An agent stores a `RunEnd` before it stops anything, and `RunEnd.admits` decides every `OpenRun` before anything changes. Epoch 0 is sent as 0. Only `isoproof heal` and a cell's root may resume a finished run, and they say so in the request.

| Related defect | Fix |
|---|---|
| A stale `OpenRun` cleaned up later runs, and stopped nodes that were left for `heal` | The start of a run marks the earlier ones as superseded |
| `EndRun` checked the epoch, then waited for its lock while a successor attached | The check is repeated under the lock, and nobody attaches once the end is decided |
| An epoch that could not be appended on a full disk was forgotten at a restart | The epoch is the name of an empty file, which needs no data block. If even that fails, the epoch holds in memory and no fault is applied under it |
| `JoinCell` assigned an agent to an ended run again | It is refused. The other cell requests come from the root, which has no epoch, and name their run |
| `startRun` discarded an earlier run's stuck faults, which then hit the next run unlogged | The next run is refused, with the undo command |

**Limit.** An end that cannot be written on a full disk holds in memory, and is written once there is space.

**Test.** `FencingTest`, `FileUndoLogTest.epochIsDurableWhileNothingCanBeAppended`.
