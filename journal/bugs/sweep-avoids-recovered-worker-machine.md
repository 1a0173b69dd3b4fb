# The sweep never tried a worker machine that had once been cut off

**Found by** the whole-run simulator (seed 3318428).

**How it showed.** One of two worker machines was cut off from the recorders for a time, and the other had no route to a node. A correct database exited with 2, although the first machine was back during the sweep.

**Cause.** A machine whose workers could not record was avoided for as long as any other could run them, even by a move whose purpose is to leave that other.

**Fix.** A move without another target goes to such a machine once half of `timeouts.recovery` has passed since its last failure. If it is still cut off, the process moves back after 5 s without a reply from the recorders, and is lost to the run for that time.

**Tests.** `SweepScenarioTest.onlyWorkerProcessReturnsToAMachineThatWasCutOffFromTheRecorders`, and `slowNodePassesAlthoughTheOtherWorkerMachineStaysCutOff` for the cost.
