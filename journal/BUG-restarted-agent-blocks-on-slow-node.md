# A restarted agent stays away while a node stops or starts

**Found by** an independent tester of the fixes to faults. It is **open**.

**How it showed.** An agent crashed 3 s into a permitted shutdown of 42 s, and its successor connected 40 s later. In another run it crashed during a service's start of 50 s, and another node's pause of 8 s lasted 49 s. Both correct databases exited 2. The previous release was back within seconds.

**Cause.** `ActiveRun`'s constructor completes an interrupted start, and then heals every fault, before the agent dials. Two fixes made those steps wait: [for the stop's exit code](BUG-agent-crash-hides-failed-restart-stop.md), and [for the service's process](BUG-agent-crash-orphans-starting-service.md).

**Why they stay.** Without them, a failed shutdown passes and a server outlives the run, which is worse than `unknown`.

**Fix to try.** Recover each process and fault in the background, and report an unfinished heal as an active fault.

**Test.** `FaultStateMachineTest.restartDoesNotWaitForASlowHeal` is expected to fail.
