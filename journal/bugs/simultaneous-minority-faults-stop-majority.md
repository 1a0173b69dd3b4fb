# Simultaneous faults on a minority stopped a majority

**Found by** an independent test of faults.

**How it showed.** Three faults with the same start stopped 3 of 5 nodes.

**Cause.** A fault held its nodes only once its requests were sent, which follows the write of its intent. A successor also started inherited intents without looking at the nodes that were down.

**Fix.** A started fault holds its targets while its intent is written. A successor abandons an inherited intent whose targets would now stop a majority.

**Test.** `PartialFaultScenarioTest`: `simultaneousFaultsOnAMinorityStopOneOfThreeNodes`.
