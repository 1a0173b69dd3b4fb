# Disks that filled in turn left no room for the sweep

- **Found by:** an independent test of the recording.
- **How it showed:** Two of three recorders had unequal free space. The workload went on until both were full, so the run had no sweep and no seal.
- **Cause:** A full disk may be another program's doing, so it does not end the workload. It was therefore also counted among the recorders that still had space.
- **Fix:** A full recorder no longer counts toward the majority with space, once another recorder needs the workload to end.
- **Test:** `RecorderSpaceScenarioTest`.
