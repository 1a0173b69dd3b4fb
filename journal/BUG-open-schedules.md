# Random schedules violate the oracle (open)

**Found by** a batch of the run simulator. The causes are read from the traces, and no fix was tried.

| Seed | How it showed | Likely cause | Test in `RunSimulationTest`, expected to fail |
|---|---|---|---|
| 4842658 | A confirming transaction proves a `lost-write`, and the run exits with 1. But the sweep reports no loss, and describes the nodes with "lacks no append" | The sweep compares lengths, and an indeterminate append that no read had returned makes up for the lost one | `nodeThatLacksALostAppendIsNotDescribedAsComplete` |
| 4852820 | A fault pauses a majority just after a node's restart. That node exits with code 0 when its quorum returns, and the run passes | The [known limit](BUG-exit-before-readiness-mark-passes.md) for an exit before the readiness mark. The model counts any successful check as that mark | `exitRightAfterAQuorumReturnsFailsNodeExits` |
| 4857817 | Workers die 152 s into a run whose coordinator is cut off. Their last 7 s count for no window, although the counts are documented as recorded once a second | `ActivityTracker` counts once a second, but records only after 5% of the time so far, to bound the log. The error can only lower the coverage | `lastWindowCountsIfWorkersDieWithoutACoordinator` |
| 4919025 | A node that is unreadable by design hangs after a `crash`. Its agent is unreachable from before a takeover until the final stop, and the run passes | The successor's repeated heal is confirmed in the final stop, where step 6 needs no readiness, and the sweep exempts an unreadable node | `hungUnreadableNodeDoesNotPassIfItsAgentReturnsInTheFinalStop` |
| 4922842 | A run of 198 s that `heal` finishes reports a duration of 189.6 s | Not diagnosed. The difference is under 5%, as in 4857817 | `durationOfAHealedLongRunIncludesItsLastSeconds` |
