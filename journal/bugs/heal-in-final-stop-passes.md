# A hung node passed if its heal was confirmed in the final stop

**Found by** the run simulator, seed 4919025. It was not shown on real processes.

**How it showed.** A node that is unreadable by design hung after a `crash`. Its agent was unreachable from before a takeover until the final stop, and the run exited with 0.

**Cause.** A heal that is confirmed in the final stop needs no readiness, because the node is being stopped. The sweep covers that: a node that it left as stuck is `not-checked` if the fault then heals. But it exempted a stuck unreadable node without a readiness check. And with `durability: false`, nothing covered any node.

**Fix.** An unreadable node is exempt only once it is ready, as workload.md says. And `node-exits` is not checked for a crashed, restarted or paused node whose fault heals in or after the final stop, unless it was found ready or the sweep has judged it.

**Test.** `HealInFinalStopScenarioTest.hungUnreadableNodeIsNotChecked` and `hungNodeDoesNotPassWhicheverChecksAreOff` gave exit code 0 without the fix.

**Cost.** A correct unreadable node that is not found ready in the sweep, and whose stuck fault heals only in the final stop, gives exit code 2, as a readable one does. So does any such node in a run without a sweep, also when a stored run is checked again. If the fault heals earlier, the cluster repeats its sweep.

**A second fix.** Such a node still passed if the test turned off `node-exits` and either `durability` or `convergence`. `UnconfirmedRecovery` now rules out a pass, whichever checks are enabled.
