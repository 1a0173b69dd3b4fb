# A slow heal delayed other leases

**Found by** an independent test of faults.

**How it showed.** Without a coordinator, a pause with a lease of 14 s lasted 53 s, because another node's start command took 40 s.

**Cause.** One thread healed all expired faults in turn, and so did a restarted agent.

**Fix.** Each heal runs on its own thread.

**Test.** `AgentRecoveryTest.slowStartCommandDelaysNoOtherLease`.
