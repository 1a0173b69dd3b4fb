# One short disk and another recorder's restart ended the run

**Found by** an independent test of the recording.

**How it showed.** With one of three disks low or full, a restart of another recorder ended the workload within a second, as out of disk space.

**Cause.** A recorder that missed one status poll counted as having no space.

**Fix.** A recorder that had space counts while it is absent: for 20 s beside a low disk, whose space the sweep needs, and for `timeouts.recorder-majority` beside a full one.

**Test.** `RecorderSpaceScenarioTest.restartBesideOneFullDiskOnlyDelaysTheWorkers`.
