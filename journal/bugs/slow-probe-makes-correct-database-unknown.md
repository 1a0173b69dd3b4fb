# A slow but successful probe made a correct database `unknown`

**Found by** an independent test of the sweep.

**How it showed.** With `workload.timeout: 20s`, a correct store committed the sweep's first probe after 8 s. The run exited 2, with "A write is lost or delayed".

**Cause.** After 2.5 s a second worker process got the probe, and its result started the settle time. Nothing waited for the first process's transaction, which committed after the last reads. The checker rightly cannot pass an append that is concurrent with the reads that lack it.

**Fix.** The settle time starts when every available process that had the probe is idle. The limit is that for the workload's last transactions: twice `workload.timeout` and 10 s. As there, a process that is silent or cannot record is not awaited.

**Test.** `SlowProbeScenarioTest`.
