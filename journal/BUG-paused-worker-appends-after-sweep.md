# A suspended worker process appends after the sweep (open)

**Found by** an independent tester of the recording, in two of three runs.

**How it shows.** A worker process gets SIGSTOP before the workload ends, and SIGCONT after the sweep has read. It runs an invocation that it had already recorded. A correct database exits with 2 and "A write is lost or delayed".

**Cause**, by reading. `WorkerSupervisor.areAllIdle` ignores a process that has stopped reporting, so the sweep starts while that process is alive. When it resumes, its workers can run before it has read the request to stop. Nothing reads their keys again.

**Fix.** None yet. A check in the worker cannot close the race, because the process may be suspended just after it. The coordinator would have to kill each process that has not confirmed its stop before the sweep, and read the keys of its open invocations again if its agent is unreachable.

**Test.** `LateWorkerScenarioTest.workerThatResumesAfterTheSweepLeavesTheRunValid`, expected to fail.
