# One recorder can add a late commit to a closed stream (open)

**Found by** the developer who [added the closure](BUG-unreachable-worker-appends-after-sweep.md), and reproduced by another in the recorders' simulator. It was not tried with real processes.

**How it shows.** A worker's machine hangs before the sweep, and resumes between the last listing and the seal with a commit. Two recorders refuse the batch. The third has not heard of the closure, as when it hung on the same machine, and stores it.
Its peers copy the batch, so the seal includes an append that no step read. The run of a correct database exits with 2. Nothing is lost, and no verdict is wrong.

**Cause.** The closure refuses a writer, but fixes no length, so copies from peers continue.

**Not fixed.** These were considered, and none was built:

| Option | Obstacle |
|---|---|
| Recorders pass the closure on | A recorder that resumes with the worker can get the batch first |
| A closed stream accepts no copies | It may have recorded batches that only one reachable recorder holds. Catch-up and the seal need them |
| A majority decides the stream's length at the closure, as at the seal | It would work, but needs a stored length for each stream, and recorders and readers that discard batches. Today a stream only grows |

**Test.** `ClosedStreamTest.sealOmitsABatchThatAMajorityRefuses` is expected to fail.
