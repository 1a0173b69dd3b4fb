# An agent deleted finished histories for runs that never finished

**Found by** reading.

**How it showed.** With `retained-run-count: 2`, two runs that ended before their workload deleted the last finished run's history from the recorders, although it had not been fetched. An unsealed run that awaited `heal` could expire too.

**Cause.** `LinuxHost.createRun` applied the retention before anything had started, and counted every run without live processes as finished.

**Fix.** `EndRun` says how far the run got. A run has the marker `unfinished` from its start until it ends with a workload and the verdict of a sealed history, and only then are earlier runs deleted. Runs with the marker neither count nor expire. Stored runs of earlier releases have no marker, and count as before.

**Cost.** A recorder's disk needs room for one more run, and the space check no longer counts expiring runs as free.

**Test.** `AgentGuardTest.laterRunsStopLeftoverNodesAndApplyRetention`.
