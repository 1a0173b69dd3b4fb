# A sweep that timed out on a paused checker was sealed

**Found by** a single run with SIGSTOP of the only checker and `timeouts.check: 20s`. It was reproduced in the simulator.

**How it showed.** The sweep got no keys to reread. The run was sealed, so `isoproof heal` could not repeat the sweep.

**Cause.** `ClusterSweep.finishSweep` counted a checker as missing only if no checker's agent was ready.

**Fix.** A listing that exceeds `timeouts.check` leaves the run unsealed too.

**Test.** `SilentProcessScenarioTest.healRepeatsASweepWhoseCheckersListNoKeys` fails without the fix.
