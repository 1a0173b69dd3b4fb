# A cancelled worker appended after the final sweep

**Found by** an independent test of the recording.

**How it showed.** A worker machine could not reach the recorders across the workload's end, and its links returned after its cluster's sweep.
Two or three appends then reached the database. In 5 of 6 runs a correct database exited with 2 (`A write is lost or delayed`).

**Cause.** A worker checked for cancellation, waited until its invocation was recorded, and then ran it without another check.
The sweep does not wait for a process that cannot record. Probes, the marker and confirming appends had the same wait.

**Fix.** `Session.runInvocation`, through which every recorded invocation runs, checks the task's cancellation after the wait, and records a cancellation instead.
A transaction that is already running cannot be cancelled, so the recorders also close the stream of a process that is busy and cannot record when the sweep reads.

**Tests.** `WorkerProcessTest.workloadCancelsInvocationsThatAreRecordedAfterItsEnd` and `confirmationCancelsAnAppendThatIsRecordedAfterAStopRequest`;
`SilentProcessScenarioTest.lateAppendOfAWorkerThatCannotRecordIsNoLostWrite`.

**Cost.** One more check of two flags for each transaction (not measured). A process whose stream is closed restarts, and its unrecorded completions are indeterminate.
