# A replacement gave up the only whole copy (partly open)

**Found by** an independent tester of the recording, in two of two runs.

**How it showed.** r3 was paused for 8 s. Then r1's machine was off for 25 s, and r2, r3, the worker process and the coordinator restarted, r2 with its disk of 8 s earlier. r1 moved to a spare. The sealed history lacked 1,622 calls and had no gap, so a correct store failed with `garbage-read`.

**Cause.** `RecorderReplacer` needed only a majority of complete disks. An old copy also says that it is complete; only a recorder that has become active again has proven it. The empty replacement then counted as the last peer that the two were waiting for.

**Fix.** A recorder moves after `timeouts.agent` only if a majority of the others is active. Otherwise its disk is awaited for as long as the run can still continue afterwards: `timeouts.recorder-majority` − 2 × `timeouts.agent`.

**Cost.** If one of three recorders is lost for good while another restarts, recording stops for 150 s by default instead of about 17 s, which can leave too little coverage. A successor and `heal` each wait that long again.

**Still open.** After that time the disk counts as lost. If a peer does have an old disk, a majority has then lost data, and nothing detects it, even if the first machine returns. The recorders cannot tell this case from an ordinary restart. Never replacing was rejected: after one lost machine and one restart, neither the run nor `heal` could read the log again.

The tester also saw a disk become corrupt 3 s after a move, before the replacement had caught up. That is [another bug](BUG-replacement-discards-its-catch-up-target.md).

**Test.** `RecorderReplacementScenarioTest.intactDiskIsAwaitedWhileARestartedPeerMayHaveAnOldOne`, and `intactDiskIsKeptAfterALongOutageWhileARestartedPeerMayHaveAnOldOne`, which is expected to fail.
