# A successor's probe released the appends that the first reads had missed

**Found by** a review of the simulator's oracle, which excused one hidden key for each coordinator.

**How it showed.** No node showed some appends until the next write. The coordinator died between the first reads and the first rereads, and the run exited with 0.

**Cause.** The successor omitted its probe only if a reread had been logged as incomplete.

**Fix.** The sweep logs that its probe has committed, and reads only once that record is durable. A repeated sweep then probes last, on the marker's key. Omitting the probe would pass a database that no longer commits. The cost is one more record for each cluster.

**Test.** `SweepEvidenceScenarioTest.successorDoesNotReleaseMissingAppendsWithAProbe` and `repeatedSweepDoesNotPassAClusterThatNoLongerCommits`. The oracle now forbids a pass with any hidden key.
