# One recorder can add a late commit to a closed stream (open)

**Found by** the developer who [added the closure](unreachable-worker-appends-after-sweep.md), and reproduced by another in the recorders' simulator. It was not tried with real processes.

**How it shows.** A worker's machine hangs before the sweep, and resumes between the last listing and the seal with a commit. Two recorders refuse the batch. The third has not heard of the closure, as when it hung on the same machine, and stores it.
Its peers copy the batch, so the seal includes an append that no step read. The run of a correct database exits with 2. Nothing is lost, and no verdict is wrong.

**Cause.** The closure refuses a writer, but fixes no length, so copies from peers continue.

**Not fixed.** Two changes to `CatchUp` were built and discarded. Each ran with 60 seeds of this scenario, and 60 in which a recorded batch is on two recorders and one of them is lost after the closure.

| A recorder copies a closed stream | The late batch is sealed | The recorded batch |
|---|---|---|
| Always, as today | 60 of 60 | Is on both remaining recorders, and sealed |
| Only after a restart or for the seal | 5 of 60 | Stays on one disk until the seal, so a second failure would lose it |
| Never | 0 of 60 | Blocks the seal, in 60 of 60 |

With one recorder silent, the others cannot tell the two batches apart. These were only considered:

| Option | Obstacle |
|---|---|
| Recorders pass the closure on | A recorder that resumes with the worker can get the batch first |
| A majority decides the stream's length at the closure, as at the seal | It would work, but needs a stored length for each stream, and recorders and readers that discard batches. Today a stream only grows |

**Test.** `ClosedStreamTest.sealOmitsABatchThatAMajorityRefuses` is expected to fail.
