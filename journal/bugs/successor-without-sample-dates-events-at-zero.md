# A successor dated node events at 0 s if its predecessor had logged no sample

**Found by** seed 4614080 of the run simulator.

**How it showed.** The coordinator failed in the workload's first second. A node was then down for 13 s, but its timeline showed it as up throughout.

**Cause.** `NodeObserver` ignores reports until the clock has reached the predecessor's last sample. Without a sample, it took the clock's initial 0 for the resumed time.

**Fix.** A successor in the workload always waits for its clock.

**Test.** `NodeTimelineScenarioTest.successorOfACoordinatorWithoutASampleDatesAnExitOnTheWorkersClock`.

**Cost.** As after any later takeover, the nodes are not observed until the clock is resumed.
