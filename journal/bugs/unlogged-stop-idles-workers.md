# A stop that was never logged left the successor's workers idle

**Found by** looking for requests that a coordinator without the current epoch can still make.

**How it showed.** A partition left the coordinator with the only worker machine, and the standby took over. The old coordinator got SIGTERM, and the partition ended.
The database got no request in the remaining 42 s, and the run exited with 2. By reading, the same in a run's second half can pass.

**Cause.** An agent that no successor has reached still obeys the old coordinator. A worker process ignores `Start` after any other request, and nothing restarted an idle process.

**Fix.** A process's status says whether it has had a request. If so, and it is idle before the workload's end, it is restarted. The first version instead waited 10 s after `Start`. An independent test of that fix showed that it restarted a healthy process whose agent was paused meanwhile, so that a correct run exited with 2.

**Two related mistakes,** found by reading and shown only by their tests:

- A checker that had finished an unsealed history answered no later coordinator's query, although it kept reporting progress. It now exits, and is restarted.
- `GetStatus` closed worker streams and ended the workload without an epoch. A recorder now ignores both from a fenced coordinator.

**Tests.** `UnloggedStopScenarioTest`, `RunFollowerTest` and `RecorderServerTest.fencedCoordinatorNeitherClosesAStreamNorEndsTheWorkload`.

**Cost.** Such a process is idle for its restart. The gap counts against coverage. `GetStatus` and `WorkerStatus` each have a new field.
