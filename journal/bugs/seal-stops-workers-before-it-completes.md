# A failure at the start of the seal destroyed the proof for a move

**Found by** an independent test of the recorders, with real processes, 2 of 2.

**How it showed.** Of three recorder machines, one was lost and another rebooted, within about a second of the start of the seal. The lost recorder was not replaced, and a correct, fully swept run ended unsealed with exit code 2. No operation was lost.

**Cause.** `VerdictPhase.sealHistory` stopped the workers on a recorder status that can be one poll old. Without their recorded lengths, nothing [proves the rebooted disk current](replacement-trusts-old-disk.md).

**Fix.** The workers run until a majority has acknowledged the whole log, with the record of the phase. The seal's first step waited for that anyway, so a log that is not durable in `timeouts.recorder-majority` ends the attempt without a second wait. The proof is unchanged. The test's script now exits with 0 (one run).

**Second fix.** Both failures could still fall between that acknowledgement and the stored seal, which are two rounds of requests apart. No order of the stop and the seal closes that window:

| Option | Obstacle |
|---|---|
| Stop the workers after the seal | The fence follows the acknowledgement at once, and one recorder's refusal ends a worker process |
| Keep the lengths that idle workers report after the sweep | A successor may have given such a worker a task since, and its operations would be lost |
| Stop the workers, read their lengths from an active majority, and then seal | The failures can fall before that reading |

So the proof no longer needs a running process. One that exits while idle closes its stream, and then prints a last status in the phase `CLOSED`. Its length is final whatever any coordinator does, and covers every operation, because an idle process has no unrecorded one. A process that is killed or busy prints none, and the disk is kept as before.

**Test.** `RecorderReplacementScenarioTest.lostRecorderMovesIfAPeerRebootsAsTheSealBegins`. `lostRecorderMovesIfAPeerRebootsAfterTheLastRecordIsDurable` needs the second fix, and `diskIsKeptIfThePeersLackTheLastBatchOfAWorkerThatWasStoppedForTheSeal` shows that it gives up no only copy.
