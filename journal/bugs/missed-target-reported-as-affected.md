# A fault that missed one target had no detail

**Found by** an independent test of faults.

**How it showed.** A clock offset on n1 and n2 began while n2 was down. It was reported as effective on both.

**Cause.** An agent succeeds if it affects any target, and the coordinator dropped the text of a successful reply.

**Fix.** The reply has a field `missedTargets`, which enters the fault's detail.

**Test.** `AgentServiceTest.statusNamesTheTargetsThatAFaultMissed` and `FaultLogTest.recordNamesTheTargetsThatAnAgentMissed`.
