# A node passed although nothing observed it after its restart

**Found by** the simulator, with a fresh seed (3082842).

**How it showed.** A node exited normally, and its agent was cut off just as it restarted the node. The run exited with 0, although a later crash, and the final stop, would have gone unnoticed.

**Cause.** A node whose last report said "exited" or "stopped" was taken to stay down, so its agent's silence began no `unobserved` interval.

**Fix.** A node may run from the request to start it, until a report shows otherwise after having shown it running. A successor does not know its predecessor's requests, but assumes that an exited node may run.

**Test.** `UnreportedRestartScenarioTest`.
