# An old disk voted although a running process knew what it lacked

**Found by** an independent test of the recording, as the open cases of [two](replacement-trusts-old-disk.md) [bugs](replacement-discards-its-catch-up-target.md).

**How it showed.** One recorder was replaced, and the only other one with a batch restarted with an old disk. All three became active without the batch, and the history had no gap.

**Cause.** Recovery compared only the disks, and an old one looks intact. The batch's writer and the replacement knew better.

**Fix.** `RequiredLengths` collects lengths that some disk holds unless a majority has lost data. Summaries carry those that their sender lacks.

| Source | Why it is required |
|---|---|
| A writer's first retained batch | All earlier ones are recorded, and the writer cannot send them again |
| A recorder that lost its disk: what one less than a majority of its voters report | With that recorder, they are a majority. Within guarantee P1, each of them that loses its disk copies it from another |

A recorder that recovers from all of its peers needs these lengths too. While no reachable peer has them, its status is not `complete` and its `membership` file [lists them](trailing-recorder-causes-a-gap.md). So the coordinator keeps the absent disk, however long it is away, and the other directories alone have a gap.
If all recorders lack the same required batch, each gives up its `membership` file and reports `MAJORITY_LOST`, even if it was active. The history then has a gap.

**Cost.** A summary has one more list, of the streams in which its sender trails. The protocol version is 5.

**Limit.** If the writers end before a recorder has heard them, only a [watermark](replacement-trusts-old-disk.md) can expose the old disk.

**Test.** `OldDiskTest`, `RecorderFailureTest.oldDisksThatTheWritersExposeLeaveAGap` and `ReplacementCatchUpTest.onlyPeerWithTheBatchDoesNotVoteWithoutItAfterARollback`.
