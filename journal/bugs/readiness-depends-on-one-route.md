# A ready node counted as unready because of one broken route

**Found by** the whole-run simulator (seed 3584174).

**How it showed.** Two machines of a fleet answered, and the coordinator's had no route to the node on the other. Workers on that other machine got every answer, but the node was "not ready" and failed `convergence`.

**Cause.** The node's own agent checked its readiness only if no other agent responded.

**Fix.** Once the cluster has started, the node's own agent alternates with the only other one. Before that, a node that no other machine reaches still fails the start.

**Test.** `SilentNodeScenarioTest.ownAgentChecksTheReadinessOfANodeThatTheOnlyOtherAgentCannotReach`.
