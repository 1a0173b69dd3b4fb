# A worker process on an unreachable machine could make a correct run unknown

**Found during** the fix of [the same bug for a paused process](paused-worker-appends-after-sweep.md), in the simulator only.

**How it showed.** A worker's machine hung before the workload ended, and resumed between the sweep's last listing and the seal. A transaction that it had begun then committed an append that no step read. The run of a correct database was `unknown`.

**Cause.** No agent can kill the process, and the sweep does not wait for its machine.

**Fix.** Nothing can prevent the append: a hang can begin between any check and the request, and the database knows no fence. Its completion can be refused. Before a cluster's reads, the coordinator has the recorders close the streams of its replaced processes, and of those that stopped reporting in the workload or the probe. The append is then indeterminate, as after a kill.

**Limit.** The closure was first only repeated with each status request, so a recorder that had not heard it [still accepted the completion](minority-recorder-accepts-closed-stream.md). It is now stored, with a final length.

**Cost.** The last completions of such a process are not recorded.

**Test.** `SilentProcessScenarioTest.lateAppendOfAWorkerOnAHungMachineIsNoLostWrite` replaces a test that demanded no late append, and checks the verdict instead. `RecorderServerTest.closedWorkerStreamKeepsItsBatchesAndGetsNoMore` covers real recorders.
