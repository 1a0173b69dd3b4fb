# When a fault is healed, and when a run gives up

**Problem.** A crash counted as healed once the new process had lived for 200 ms. Two of three nodes that exited a second after each restart gave exit code 0.

**Readiness.** The coordinator asks the plugin, because it already has the database handle and knows all faults. The agent knows only its own, and readiness can need a quorum. The deadline adds up the time without an active fault. A deadline that restarted with each fault would never expire under the default schedule. All faults on a node share one probe, and the timeout of a call that hangs doubles, so a night leaks only a few calls for each fault.

**A node can stop being ready after the heal.** Two of the first four Galera seeds never recovered. In both, every node still said "Synced" when a 3 s pause ended, and the whole cluster lost its primary component one or two seconds later. The next fault then hit the re-merge: one ended with Galera's "Reversing history" error, and one without any primary. So each node of a cluster is also checked 500 ms before a random fault. Only the answer "not ready" skips it, and only for `timeouts.recovery`, so that neither a slow check nor a broken route empties the plan.

**Low space.** A dip of 2 s ended a two-hour run. A fixed delay was rejected: under `recording.max-size`, the workload would use up the sweep's reserve. So low space ends the workload only after its own growth has taken a ninth of the rest. A full disk gets 20 s. The first version then reported a lost majority, because recorders exit when a write fails, so the last answer of each is kept.

**Retrying the sweep.** A seal closes the worker streams for good. A run whose sweep lacked recorders, workers or a checker therefore stays unsealed, unless an anomaly is proven. A successor repeats any failed sweep while the streams are open, so the log needs no cause.
