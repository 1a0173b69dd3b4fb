# The sweep's probe counted as load for the last fault

**Found by** the simulator, with a fresh seed (3060084).

**How it showed.** The only worker process hung for the whole workload. Its replacement ran the probe, and the last fault counted as "took effect while workers ran".

**Cause.** Any rise of a process's counts marked it as running, and a sample describes the second before it.

**Fix.** Counts mark a process as running only until it gets its first task of the sweep.

**Test.** `WorkloadMetricsTest.transactionsOfTheSweepDoNotMarkAProcessAsRunning`.
