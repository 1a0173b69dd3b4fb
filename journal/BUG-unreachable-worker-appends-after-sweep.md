# A worker process on an unreachable machine can append after the sweep

**Open.**

**Found by** the developer who fixed [the same bug for a paused process](BUG-paused-worker-appends-after-sweep.md), in the simulator only.

**How it shows.** A worker's machine hangs before the workload ends, and resumes between the sweep's last listing and the seal. Its recorded invocations then append to keys that no step reads. Unless clock measurements prove that they began after the sweep's reads, the run of a correct database is `unknown`.

**Cause.** No agent can kill the process, and the sweep does not wait for its machine. By reading, the sweep also neither awaits nor kills a process with a stuck `pause` or one that cannot record, if its cluster has another.

**Fix.** None yet. The recorders would have to close that process's stream before the sweep reads, and they can only close all worker streams together.

**Test.** `SilentProcessScenarioTest.workerOnAHungMachineCannotAppendAfterTheSweep` is expected to fail. It shows the late append, but not the verdict.
