# A recorder that returned erased the real-time order of its absence

**Found by** an independent test of the recording.

**How it showed.** A store returned reads that were 500 ms stale while one of three recorders was absent. The run printed `anomaly proven: G-single-item-realtime`, the recorder returned, and the run exited with 0.

**Cause.** The final timeline spent the absence on a clock that the running processes did not sample. There were three ways:

- The workers stalled or died with the recorder, so no handover was recorded. The reader derived one only at a clock's last sample, which the return replaced.
- A worker process was cut off together with the recorder, and went on sampling it. Its batches arrived after the partition, so that clock had never stopped.
- Such a process also recorded handovers from the majority's clocks to its own, and the timeline followed them.

The final check then dropped the announced proof, and nothing compared the verdict with the announcement.

**Fix.**

- `StreamIndexer` derives links between clocks from all samples. Where the timeline has no link to a clock for over a second, `TimelineBuilder` takes the side whose samples have more weight. Each change of clock is still two samples whose stamps prove their order.
- `LiveCheck` keeps an announced proof that the final timeline does not order. `verify --history` confirms it by finding its samples in the history, so stored proofs do not depend on the reader's choice of spans either.
- A check without a proof is `unknown` if the run's log has an announced anomaly that its models forbid.

**Cost.** Opening a history now reads the clock samples of every segment, which [delays a cold check](../cost-of-fixes.md). For 9.9 million samples, which 1,000 processes record in 33 s, that took 1.2 s of CPU time instead of 0.07 s (the last of three openings on a loaded machine).

**What failed.** The first version passed every test, but followed a link from a dead clock to a recorder that started seconds later, and skipped the time between. Counting the unordered transactions of the old and the new reader in 300 simulated runs showed it. The totals are now 162,014 and 161,148, with no false order. Seven of those runs have lost order for more than five transactions: at most 63 with true clock rates, and 483 where all clocks step and freeze.

The other side of a partition needed [a later fix](timeline-orders-one-side-of-a-partition.md).

**Test.** `PartitionedRunTest`, `RealTimeSimulationTest.ordersTheAbsenceOfARecorderThatReturnsWithoutARecordedHandover` and `ordersTheOutageOfARecorderThatRestartsMuchLater`, and `CheckOutcomeTest.announcedAnomalyWithoutAProofPassesOnlyModelsThatPermitIt`.
