# A replacement discarded its catch-up target (partly open)

**Found by** an independent tester of the recording, once, under random failures.

**How it showed.** r1's machine froze, and r1 moved to a spare. Before the new r1 had caught up, r2 restarted with a corrupt disk.
Both reported `MAJORITY_LOST`, and the run ended `unknown` with a gap, although r3 held every recorded batch.

**Cause.** `Recovery` counted only the votes of its peers' current incarnations. Once r2 restarted, the new r1 forgot the
stream lengths that r2 and r3 had reported, and so could not prove that r3's copy was whole.

**Fix.** `Recovery` keeps the latest votes that were a majority at one instant, until its own incarnation changes. The recorder becomes
active when it holds their lengths, from whichever peer. That is as safe as having copied everything at that instant.
It reports `MAJORITY_LOST` only after it has copied what its peers hold. No format or message changed.

**Still open.** In both cases two of three recorders lack data at once, which exceeds the condition of guarantee P1.

| Case | Result | What a fix needs |
|---|---|---|
| The peer's disk is damaged before the replacement has a majority's votes, for example while its process starts | `MAJORITY_LOST` and `unknown`, even if the replaced machine returns intact | A replaced recorder as a source of catch-up |
| The only peer with a batch restarts with an old, intact disk before the replacement has copied it | All three become active without the batch, and the history has no gap | Summaries that tell a recorder which lengths its earlier incarnation reported |

**Test.** `ReplacementCatchUpTest.copiesFromTheIntactPeerAfterTheOtherLosesItsDisk` fails without the fix.
`usesTheReplacedDiskIfAPeerLosesItsOwnBeforeItAnswers` and `onlyPeerWithTheBatchDoesNotVoteWithoutItAfterARollback` are expected to fail.
