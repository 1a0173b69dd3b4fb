# A partition omitted the links of an absent agent

**Found by** an independent test of faults.

**How it showed.** While the agent of n3 restarted, a partition of n1 left n1 and n3 connected, and was reported as effective.

**Cause.** `FaultResolver.splitFault` left out every process of an unreachable agent, although its node may run.

**Fix.** A network fault waits for each agent whose machine answers, and otherwise has no effect. Machines are now probed as soon as their agent is silent, so that a dead machine does not cost every partition until it counts as lost. A fault's detail names each omitted node or target.

**Test.** `PartialFaultScenarioTest`.
