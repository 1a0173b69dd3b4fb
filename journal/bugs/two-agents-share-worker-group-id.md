# Worker processes of two agents on one host shared a group ID

**Found by** an independent test of the faults.

**How it showed.** A partition of w1 from the recorders also cut w2, which another agent ran on the same host.

**Cause.** Each agent numbered a worker process's group by the count of its own processes.

**Fix.** The number is the run-wide index of the process's first worker, after the IDs of the nodes.

**Test.** `NetworkFaultTest.groupIdOfAWorkerProcessDoesNotDependOnItsAgent`.
