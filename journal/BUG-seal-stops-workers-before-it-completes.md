# A failure at the start of the seal destroys the proof for a move (open)

**Found by** an independent tester of the recorders, with real processes, 2 of 2.

**How it shows.** Of three recorder machines, one is lost and another reboots, within about a second of the start of the seal. The lost recorder is not replaced, and a correct, fully swept run ends unsealed with exit code 2. No operation is lost.

**Cause.** `VerdictPhase.sealHistory` stops the workers on a recorder status that can be one poll old. Without their recorded lengths, nothing [proves the rebooted disk current](BUG-replacement-trusts-old-disk.md).

**Not fixed.** These were considered by reading, and none was built:

| Option | Obstacle |
|---|---|
| Stop the workers after the seal | The remaining recorder's fence makes them exit too |
| First wait until the record of the phase is durable | It only shortens the interval, and would delay a run whose disks are full |
| Keep the lengths that idle workers report after the sweep | It changes the proof that permits giving up a disk, where a mistake loses operations |

**Test.** `RecorderReplacementScenarioTest.lostRecorderMovesIfAPeerRebootsAsTheSealBegins` is expected to fail.
