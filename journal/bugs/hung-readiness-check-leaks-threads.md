# Hung readiness checks kept their threads

**Found by** reading.

**How it showed.** Not seen in a run. Each `isReady` call that never returned kept its thread and connection for the rest of the run, in the coordinator or an agent.

**Cause.** `ReadinessProbe` follows a slow call with another, and nothing ended the first.

**Fix.** `DatabaseHandles.checkReadiness` runs the call on a virtual thread, and interrupts it after 2 minutes.

**Remaining limit.** A plugin that ignores the interrupt keeps its thread.

**Test.** `DatabaseHandlesTest.hungReadinessCheckReleasesItsThread`.
