# A replacement gave up the only whole copy (partly open)

**Found by** an independent tester of the recording, in two of two runs.

**How it showed.** r3 was paused for 8 s. Then r1's machine was off for 25 s, and r2, r3, the worker process and the coordinator restarted, r2 with its disk of 8 s earlier. r1 moved to a spare. The sealed history lacked 1,622 calls and had no gap, so a correct store failed with `garbage-read`.

**Cause.** `RecorderReplacer` needed only a majority of complete disks. An old copy also says that it is complete; only a recorder that has become active again has proven it. The empty replacement then counted as the last peer that the two were waiting for.

**Fix.** A recorder moves after `timeouts.agent` only if a majority of the others is active. Otherwise its disk is awaited for as long as the run can still continue afterwards: `timeouts.recorder-majority` − 2 × `timeouts.agent`.

**Cost.** If one of three recorders is lost for good while another restarts, recording stops for 150 s by default instead of about 17 s, which can leave too little coverage. A successor and `heal` each wait that long again.

**After that time** the disk counts as lost, unless [a running process exposes an old disk](BUG-old-disk-is-not-detected.md). If none does, the move is logged with `unverifiedDisks`.
`PossibleLoss` then withholds the proofs of `garbage-read`, so a lost append that any transaction or the sweep reads gives `unknown` instead of failing a correct database.
The cost: a real garbage read in such a run gives `unknown` too, as it does after a move that a coordinator made and did not live to log.

**Still open.** If the writers have ended too, the disks and every process are in the same state as after one lost machine and an ordinary restart, so no rule can tell the two apart.
What only the replaced recorder had is then lost without a gap, even if its machine returns, and the run can pass if nothing read it.
A gap after every such move, and never replacing, were rejected: one lost machine and one restart would leave a correct database without a verdict.
The wait cannot go either, because until it ends, a returning disk prevents the loss instead of reporting it.

The tester also saw a disk become corrupt 3 s after a move, before the replacement had caught up. That is [another bug](BUG-replacement-discards-its-catch-up-target.md).

**Test.** `RecorderReplacementScenarioTest.intactDiskIsAwaitedWhileARestartedPeerMayHaveAnOldOne` and `historyShowsAPossibleLossOnlyIfAPeerRestartedBeforeTheMove`, and `PossibleLossTest`. `intactDiskIsKeptAfterALongOutageWhileARestartedPeerMayHaveAnOldOne` is expected to fail.
