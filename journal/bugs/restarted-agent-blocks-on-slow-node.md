# A restarted agent stayed away while a node stopped or started

**Found by** an independent test of the fixes to faults.

**How it showed.** An agent crashed 3 s into a permitted shutdown of 42 s, and its successor connected 40 s later. In another run it crashed during a service's start of 50 s, and another node's pause of 8 s lasted 49 s. Both correct databases exited 2. The previous release was back within seconds.

**Cause.** `ActiveRun`'s constructor completed an interrupted start, and then healed every fault, before the agent dialled. Two fixes made those steps wait: [for the stop's exit code](agent-crash-hides-failed-restart-stop.md), and [for the service's process](agent-crash-orphans-starting-service.md).

**Fix.** Each fault and process recovers concurrently, and the agent dials after at most 3 s. It reports an unfinished heal as an interrupted fault. Each transition of a service first completes its interrupted start.

**Test.** `FaultStateMachineTest.restartDoesNotWaitForASlowHeal` and `AgentRecoveryTest.restartedAgentServesItsRunDuringASlowStartCommand`.
