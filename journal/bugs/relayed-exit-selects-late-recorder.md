# After an outage of all processes, the timeline waited for r1

**Found by** an independent test of the recording.

**How it showed.** All workers and recorders crashed, and r1 returned about 30 s after the workers. Reads that were 500 ms stale in that time were announced as an anomaly, and the run exited with 0.

**Cause.** A stream records a relayed handover at each recorder's first reply, however late. `TimelineBuilder.findRelayedExit` preferred the lowest recorder index, so r1's handover displaced the earlier ones.

**Fix.** It takes the stream's earliest reply.

**Test.** `RealTimeSimulationTest.doesNotWaitForALateRecorderAfterAnOutageOfAllProcesses`.
