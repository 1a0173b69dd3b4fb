# A partition that a takeover prolongs counts against the database

**Found by** an independent test of the dating of faults.

**How it showed.** The coordinator failed during a `clients` partition of 2 s in a run of 24 s, so the partition lasted until its lease expired, 10 s later. A correct store lost two of its four windows, and exited with 2. Similar runs lost one window or none, depending on where the windows began.

**Cause.** `ClusterWorkload` excused at most the planned duration. Only a node's `held` interval extended that, and a network fault has none.

**Fix.** A network fault is excused until its logged heal or its lease's end, whichever is first. If a coordinator fails between the undo and its record, that is up to 10 s more than the fault lasted.

**Test.** `InheritedFaultDurationTest.faultThatATakeoverProlongsIsExcusedUntilItsHeal`.
