# A stuck fault that healed just after the last sweep gave exit code 2

**Found by** reading. The simulator then reproduced it.

**How it showed.** An agent returned after the sweep, while the run waited for it, and healed its stuck pause. Its node was `not-checked`, so a correct database exited with 2.

**Cause.** An ended exemption repeated a sweep only while some cluster was still being swept. The wait for the last heals came after that.

**Fix.** The sweeps and that wait repeat until no exemption has ended. A fault that heals in or after the final stop still gives 2, because the nodes are then stopped. The oracle now permits only that.

**Cost.** One more sweep of that cluster.

**Test.** `ExemptionScenarioTest.nodeIsSweptIfItsAgentReturnsAndHealsItsFaultAfterTheLastSweep`.
