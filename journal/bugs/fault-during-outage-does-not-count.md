# A fault during the outage of another did not count

**Found by** an independent test of the connectors.

**How it showed.** A Redis node was paused from 3 s to 19 s, and crashed at 10 s. The run exited with 2: "Only 1 of 2 planned database faults took effect while workers ran".

**Cause.** A fault needed a transaction that ended close to it. Workers that cannot connect end none.

**Fix.** The transaction may end close to any fault that overlaps it, including the time until their nodes are ready. Stored runs keep their verdicts.

**Test.** `CheckOutcomeTest.faultDuringTheOutageOfAnotherCounts`.
