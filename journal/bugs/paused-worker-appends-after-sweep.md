# A paused worker process appended after the sweep

**Found by** a test that sent SIGSTOP to a worker process from 3 s before the workload's end until the sweep had read.

**How it showed.** The process ran its recorded invocations when it resumed. The run of a correct store was sealed and `unknown`, with "A write is lost or delayed".

**Cause.** The sweep waited only for available processes to stop, and a process is unavailable after 2.5 s without a status. A silent process was killed only if its cluster had no other. The wait for an overtaken probe had the same mistake.

**Fix.** Both waits include each silent process whose agent reports that it runs. After the workload, each such process is killed after 10 s without a status, including one of which a successor has never had a status. A check in the worker would not suffice, because a pause can begin between the check and the request.

**Cost.** A silent process delays the sweep by up to 10 s. If it is killed, its open invocations are indeterminate.

**Test.** The three `workerThatHangs...` tests of `SilentProcessScenarioTest`, and its `sweepAwaitsAWorkerThatResumesBeforeItsStatusTimeout`, fail without the fix. [An unreachable machine needs another fix](unreachable-worker-appends-after-sweep.md).
