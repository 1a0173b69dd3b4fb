# A replacement discarded its catch-up target

**Found by** an independent test of the recording, once, under random failures.

**How it showed.** r1's machine froze, and r1 moved to a spare. Before the new r1 had caught up, r2 restarted with a corrupt disk.
Both reported `MAJORITY_LOST`, and the run ended `unknown` with a gap, although r3 held every recorded batch.

**Cause.** `Recovery` counted only the votes of its peers' current incarnations. Once r2 restarted, the new r1 forgot the
stream lengths that r2 and r3 had reported, and so could not prove that r3's copy was whole.

**Fix.** `Recovery` keeps the latest votes that were a majority at one instant, until its own incarnation changes. The recorder becomes
active when it holds their lengths, from whichever peer. That is as safe as having copied everything at that instant.
It reports `MAJORITY_LOST` only after it has copied what its peers hold. No format or message changed.

A peer's rollback in that time is [now detected](old-disk-is-not-detected.md).

**The replaced disk.** If the peer's disk was lost before the replacement had votes, the majority was lost even if the replaced machine returned intact.
Now a recorder that is replaced at its first location runs a `ReplacedDiskSource`, and the coordinator starts it again while the replacement reports `MAJORITY_LOST`.
`Recovery` counts that disk as its own if all peers have answered, and no incarnation in between can have voted. Peers prove that without a durable mark: each reports whether, while active, it saw the recorder go from its first location directly to the present incarnation (`FirstReplacements`).

**Cost.** A summary has one more number. A lost majority that includes such a replacement ends the run after `timeouts.recorder-majority` instead of at once.

An independent test of this fix rebooted the replaced machine with an old disk, and a correct store got `garbage-read`. So only a disk with its watermark is offered.

**Limit.** The reports, the watermark and the first location are kept in memory. After a reboot of the replaced machine, a second move, a restart of the replacement or of the intact peers, or a takeover, two of three recorders have lost data, which exceeds guarantee P1, and the run is `unknown`. So it is if a running writer knows of a batch that only the replaced disk has.

**Test.** `ReplacementCatchUpTest`, `RecorderReplacementScenarioTest.replacedRecorderIsStartedAgainWhileItsReplacementReportsALostMajority`, and `SimulationTest.noMajorityVotesWithoutAnAcknowledgedBatchAfterMostDisksAreLost`.
