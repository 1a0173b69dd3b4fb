# A reboot during a recovery made the fault stuck

**Found by** seed 4408615 of the run simulator.

**How it showed.** A correct node needed 44 s of its `timeouts.recovery` of 60 s after a `crash`. Its machine rebooted meanwhile, so it began again and missed the deadline. The fault was stuck, the sweep omitted the node, and the run exited with 2.

**Cause.** `HealProgress` counted from the heal, whereas the sweep and the skips count from a node's restart after a reboot.

**Fix.** A target is not overdue within `timeouts.recovery` of that restart.

**Test.** `RebootInRecoveryScenarioTest`.

**Cost.** A rebooted target that never recovers is stuck later, by up to that timeout for each reboot. A deadline that passes while the machine is down, and not yet lost, is still missed.
