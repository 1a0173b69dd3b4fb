# A failure at the start of the seal destroys the proof for a move (partly open)

**Found by** an independent tester of the recorders, with real processes, 2 of 2.

**How it showed.** Of three recorder machines, one was lost and another rebooted, within about a second of the start of the seal. The lost recorder was not replaced, and a correct, fully swept run ended unsealed with exit code 2. No operation was lost.

**Cause.** `VerdictPhase.sealHistory` stopped the workers on a recorder status that can be one poll old. Without their recorded lengths, nothing [proves the rebooted disk current](replacement-trusts-old-disk.md).

**Fix.** The workers run until a majority has acknowledged the whole log, with the record of the phase. The seal's first step waited for that anyway, so a log that is not durable in `timeouts.recorder-majority` ends the attempt without a second wait. The proof is unchanged. The tester's script now exits with 0 (one run).

**Still open.** Both failures can fall between that acknowledgement and the stored seal, which are two rounds of requests apart. These were rejected by reading:

| Option | Obstacle |
|---|---|
| Stop the workers after the seal | The fence follows the acknowledgement at once, and one recorder's refusal ends a worker process |
| Keep the lengths that idle workers report after the sweep | It changes the proof that permits giving up a disk, where a mistake loses operations |

**Test.** `RecorderReplacementScenarioTest.lostRecorderMovesIfAPeerRebootsAsTheSealBegins`. `lostRecorderMovesIfAPeerRebootsAfterTheLastRecordIsDurable` is expected to fail.
