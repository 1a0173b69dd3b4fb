# A slow minority recorder hid stale reads

**Found by** an independent test of the recording.

**How it showed.** With a congested link to one of three recorders, reads that were 300 ms stale passed `strict-serializable`. The widest clock-skew bound was 6 s.

**Cause.** The timeline left a clock only when it stopped. A recorder that answered steadily, but seconds late, kept it.

**Fix.** `ClockSampler` calls a sample late if a message sent over 10 ms later has already given a sample. Late samples are recorded, but do not keep their clock running, so the usual handover starts at the last timely one. If that handover is too long, or the clock was never timely, it starts at a late sample. Comparing round-trip times instead was rejected on paper: after a pause of the process all of them are long, and a relay holds back the last acknowledgement of a batch.

**Remaining limit.** The handover includes the reply delay of its first sample. In the simulator, a growing reply delay left a pair 50 ms apart unordered at the handover, and none 75 ms apart.

**Test.** `RealTimeSimulationTest.keepsOrderWhileTheDelayOfOneRecorderGrows` and `leavesTheClockOfARecorderThatBecameSlowWhileTheOthersWerePaused`.
