# The wait for a lost disk outlasted `timeouts.recorder-majority`

**Found by** an independent test of the fix for [old disks](replacement-trusts-old-disk.md), which caused it.

**How it showed.** Two of three recorders were off for 20 s, and the third was lost as they returned. The run ended unsealed, seconds before that recorder moved to the spare.

**Cause.** The wait counted from the recorder's last activity, and the run's timeout from the loss of the majority.

**Fix.** The wait counts from the last time that the recorder was in an active majority.

**Test.** `RecorderReplacementScenarioTest.recorderThatIsLostAfterTheMajorityMovesBeforeTheMajorityTimeout`.
