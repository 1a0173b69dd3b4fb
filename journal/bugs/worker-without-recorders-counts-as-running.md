# Worker processes that had never reached the recorders counted as running

**Found by** an independent tester, as an outage of 13.2 s in one starved run whose workers started while they could not record. The simulator gave 7.1 s for six such starts and a database that never failed. The original run was not repeated, so starvation may explain a part of it.

**Cause.** A stall shows only in a process's second status. Each new process therefore added about a second to the same outage.

**Fix.** A process runs only after a majority has acknowledged one of its batches.

**Cost.** None.

**Test.** `WorkerStartScenarioTest.startsWithoutARouteToTheRecordersAreNoOutage`.
