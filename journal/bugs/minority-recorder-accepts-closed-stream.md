# One recorder could add a late commit to a closed stream

**Found during** [the addition of the closure](unreachable-worker-appends-after-sweep.md), and reproduced by another in the recorders' simulator. It was not tried with real processes.

**How it shows.** A worker's machine hangs before the sweep, and resumes between the last listing and the seal with a commit. Two recorders refuse the batch. The third has not heard of the closure, as when it hung on the same machine, and stores it.
Its peers copy the batch, so the seal includes an append that no step read. The run of a correct database exits with 2. Nothing is lost, and no verdict is wrong.

**Cause.** The closure refused a writer, but fixed no length, so copies from peers continued.

**What failed.** Two changes to `CatchUp` were built and discarded. Each ran with 60 seeds of this scenario, and 60 in which a recorded batch is on two recorders and one of them is lost after the closure.

| A recorder copies a closed stream | The late batch is sealed | The recorded batch |
|---|---|---|
| Always, as today | 60 of 60 | Is on both remaining recorders, and sealed |
| Only after a restart or for the seal | 5 of 60 | Stays on one disk until the seal, so a second failure would lose it |
| Never | 0 of 60 | Blocks the seal, in 60 of 60 |

With one recorder silent, the others cannot tell the two batches apart. So no rule of a single recorder can work: the length needs a decision, made before the late batch exists. These were rejected by reasoning:

| Option | Obstacle |
|---|---|
| Recorders pass the closure on | A recorder that resumes with the worker can get the batch first |
| Each recorder freezes its own length, and readers take the majority of those | A batch on two recorders, one of which is then lost, is unreadable until the seal, and the sweep needs it before |
| The coordinator logs the length in its control stream, and the seal uses it | A live reader can get the late batch before it gets that record |
| A reader counts open copies and final lengths in one majority | Two coordinators can decide different lengths, and a seal can see only the smaller one |

**Fix.** The closure is a seal of one stream (`WorkerStreamCloser`). `ClosedStreams` is part of the group's state, so it is stored and spreads like the fence. A majority stores the closure, the coordinator decides the final length by the seal's rule, and a majority stores that.
No recorder discards anything, which had been the objection to this design: copies continue, and readers and the seal stop at the final length.

- No recorded batch is lost, because the length is the longest copy in a majority that refuses the writer for good.
- No reader gets a batch that a seal omits. It counts either a majority of open copies, one of which also voted in the decision, or a majority of final lengths, one of which every seal sees.
- The sweep's listing covers the sealed batches, because `getWorkerStreams` waits for the final lengths.

**Cost.** Two rounds of requests with a sync before the listing, only if a stream is closed. Between them, a reader gets nothing more of that stream, so the coordinator polls the recorders once a second for closures that a predecessor left open.

**Test.** `ClosedStreamTest`. Its two earlier tests set a flag in each recorder, and now close the stream through a real session. The random schedules close streams too, and check that no seal has a batch sent after the closure, and that readers get every recorded batch before the seal. They detect the defect `READER_IGNORES_CLOSURE`.
