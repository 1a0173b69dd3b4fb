# The sweep never tried a worker machine that had once refused a start

**Found by** the whole-run simulator (seed 3568453).

**How it showed.** One of two worker machines could start no process for 9 s, and the other had no route to a node. A correct database exited with 2.

**Cause.** The [retry of an avoided machine](sweep-avoids-recovered-worker-machine.md) left out those with failed starts.

**Fix.** They are retried too. If the start fails again, the process moves back, which costs it a few seconds.

**Tests.** `SilentNodeScenarioTest.onlyWorkerProcessReturnsToAMachineThatCouldNotStartIt`, and `slowNodePassesAlthoughTheOtherWorkerMachineNeverStartsAProcess` for the cost.
