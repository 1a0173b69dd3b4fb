# A successor skipped a fault while it healed an intent that had no effect

**Found by** the whole-run simulator (seed 3205012).

**How it showed.** A random fault that was due at a takeover was skipped with "its cluster is still recovering", although the earlier fault had never been applied. With few faults, a correct database then exited with 2.

**Cause.** A fault waits for a recovery that the coordinator has delayed, for as long as the schedule has between the two faults. A successor took the time of adoption as an inherited fault's scheduled end, which left no time to wait.

**Fix.** That time comes from the schedule. Such a fault now starts late instead, and still ends on time.

**Test.** `InheritedIntentScenarioTest`.
