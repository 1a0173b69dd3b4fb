# A cut-off coordinator enacted its old replacement later

**Found by** reading, and reproduced by an independent test of the recording.

**How it showed.** A coordinator moved r1 just after it had been cut off, so nobody heard of it. Its successor kept r1 and replaced r2. The first coordinator returned and announced its move while the new r2 caught up, and the recorders reported `MAJORITY_LOST` with only one disk lost.

**Cause.** A move became permanent in `run.json` and in the coordinator's gossip before any other process knew of it, although the statuses that justified it expire.

**Fix.** The coordinator proposes a move once, on its open connections to the other recorders, and adopts it only from their reply. It proposes no other move for 6 s unless the placement changes. Dropping the move when the coordinator is fenced was rejected: its gossip can reach a recorder before that.

A move can still stay hidden if every recorder that got it is cut off before its next gossip, about 200 ms later, and surface after another coordinator's move.
A recorder cannot refuse it: it learns of it from crash vectors too, and ignoring those would let a replaced recorder vote.
Both replaced disks are intact, so the replacements [use them](replacement-discards-its-catch-up-target.md). Without them, they report `MAJORITY_LOST`.

**Test.** `ConcurrentMoveTest`, `RecorderReplacementScenarioTest.isolatedCoordinatorKeepsNoMoveThatItsSuccessorLacks` and `RecorderServerTest.proposedLocationIsAdoptedOnlyFromARecorder`.
