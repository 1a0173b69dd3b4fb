# A successor restarted and swept nodes that the final stop had stopped

**Found by** two independent tests, one of the sweep and one who audited the known issues. The simulator's oracle had an excuse for it.

**How it showed.** After a takeover in the final stop, the successor started the nodes again and repeated a failed sweep. A database that keeps its data in memory got `lost-write`. In another run the successor stopped the nodes while they were starting, and their exit codes gave exit code 4.

**Cause.** The log did not say that the final stop had begun, so the successor guessed it from the sweeps.

**Fix.** `FinalStopStarted` is durable before the first stop. A successor that reads it starts no node and repeats no sweep. If the record does not become durable, the nodes keep running for `heal`. The final stop also waits for a node that is starting after a reboot.

**Cost.** A sweep that failed before the final stop stays failed after a takeover, as it does without one.

**Test.** `FinalStopScenarioTest.successorNeitherRestartsNorSweepsStoppedNodes` and `stopDoesNotInterruptTheStartAfterAReboot`. `EvidenceOracle` no longer excuses such a `stopped` interval.
