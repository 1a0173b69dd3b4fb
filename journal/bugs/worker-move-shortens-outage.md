# The move of a stalled worker process shortened the measured outage

**Found by** an independent test of the harness's failures, in one run, and reproduced in the simulator.

**How it showed.** A database committed nothing for 40 s, and passed `max-outage: 35s` without any failure of the harness.

**Cause.** A process that commits nothing for `timeouts.agent` moves, in case only its machine lacks a route. It was stopped first, and the 8 s until its replacement ran were no part of the outage.

**Fix.** Such a process runs until its replacement runs the workload, or the workload ends.

**Cost.** That replacement does not make up the transactions that its predecessor missed.

**Test.** `StalledWorkerScenarioTest`.
