# A replacement discarded its catch-up target (partly open)

**Found by** an independent tester of the recording, once, under random failures.

**How it showed.** r1's machine froze, and r1 moved to a spare. Before the new r1 had caught up, r2 restarted with a corrupt disk.
Both reported `MAJORITY_LOST`, and the run ended `unknown` with a gap, although r3 held every recorded batch.

**Cause.** `Recovery` counted only the votes of its peers' current incarnations. Once r2 restarted, the new r1 forgot the
stream lengths that r2 and r3 had reported, and so could not prove that r3's copy was whole.

**Fix.** `Recovery` keeps the latest votes that were a majority at one instant, until its own incarnation changes. The recorder becomes
active when it holds their lengths, from whichever peer. That is as safe as having copied everything at that instant.
It reports `MAJORITY_LOST` only after it has copied what its peers hold. No format or message changed.

A peer's rollback in that time is [now detected](BUG-old-disk-is-not-detected.md).

**Still open.** If the peer's disk is damaged before the replacement has a majority's votes, the result is `MAJORITY_LOST` and `unknown`, even if the replaced machine returns intact.
Two of three recorders then lack data at once, which exceeds the condition of guarantee P1.

A replacement could copy the replaced disk and then count as complete. That is right only if no later incarnation was ever active, and one that has lost its own disk cannot know.
Without that proof, a loss that is detected today would be silent. A fix therefore needs a durable mark on a majority before a replacement's first vote,
a replaced recorder that still serves its batches, and a coordinator that starts it again and waits for it. This was designed, but not built.

**Test.** `ReplacementCatchUpTest.copiesFromTheIntactPeerAfterTheOtherLosesItsDisk` fails without the fix.
`usesTheReplacedDiskIfAPeerLosesItsOwnBeforeItAnswers` is expected to fail.
