# A replacement gave up the only whole copy

**Found by** an independent test of the recording, in two of two runs.

**How it showed.** r3 was paused for 8 s. Then r1's machine was off for 25 s, and r2, r3, the worker process and the coordinator restarted, r2 with its disk of 8 s earlier. r1 moved to a spare. The sealed history lacked 1,622 calls and had no gap, so a correct store failed with `garbage-read`.
A first fix only delayed such a move for 150 s. After a longer outage the operations were still lost without a gap, and the run could pass.

**Cause.** `RecorderReplacer` needed only a majority of complete disks, and an old copy also says that it is complete. The empty replacement then counted as the last peer that the two were waiting for.
[Running writers expose an old disk](old-disk-is-not-detected.md), but the move did not require that any had been heard.

**Fix.** A disk is given up only with a proof that the others hold every recorded operation. No timeout replaces the proof.

| Proof | When the recorder moves |
|---|---|
| A majority of the others is active, or restarted and reaches its `VoteWatermark` in shared memory | After `timeouts.agent` |
| Another recorder holds the seal | After the delay of 150 s |
| A majority of the others holds the recorded length of every stream (`RecorderCopyVerifier`). Running workers report theirs, an active majority bounds those of exited workers, and the coordinator knows the control streams | After the delay of 150 s |

Otherwise the run ends unsealed and `unknown`, and `heal` finishes it with the disk that returns. The field `unverifiedDisks`, which withheld proofs of `garbage-read` after such moves, is no longer written, but [still read](stored-run-with-unverified-disks-becomes-invalid.md).

A disk below its watermark counts as damaged, so a rollback without a reboot is detected even if no writer is left.

A `heal` that had missed a standby's move relied on moving that recorder again, which now needs a proof. So recorders store their peers' moves in `PlacementFile`, and it learns them.

An independent test of this fix found two regressions. The seal stopped the workers before it had a majority, which destroyed the third proof; it now waits first (`workersThatProveTheCopiesRunUntilTheSealHasAMajority`). A recorder that missed the seal left its watermark; its agent now deletes that (`RetentionTest`).

**Cost.** If one of three machines is lost for good, another reboots before the move, and a worker process or the coordinator ends too, a correct database gets `unknown`. An operator can accept the risk with an empty agent in the lost one's name.
A recorder makes one more system call for each commit, and an unsealed run leaves a 16-byte file in `/dev/shm` for each recorder. After a mere restart of processes, the move no longer waits 150 s.

**Limit.** A replaced recorder counts as having lost its data until its replacement has caught up. If a peer's disk is lost or rolled back in that time, two of three have lost data, which is [another bug](replacement-discards-its-catch-up-target.md).

**Test.** `RecorderReplacementScenarioTest.intactDiskIsKeptAfterALongOutageWhileARestartedPeerMayHaveAnOldOne` and its neighbours, `OldDiskTest` and `RecorderServerTest`. Both simulators check the rule in every schedule.
Two tests changed. The first now also kills the worker process, without which nothing could be lost. `RunScenarioTest.coordinatorWithoutAnEpochReplacesTheRecorderThatTheOthersWaitFor` required the unproven move after a reboot; it now restarts the process, and a new test has the reboot.
