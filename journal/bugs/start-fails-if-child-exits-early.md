# A child that exited before it read its input failed its own start

- **Found by** `RetentionTest.cellThatNeverOpensItsRunDisplacesNoFinishedRun` failed with "Stream closed" when its class ran alone.
- **Cause.** `Commands.sendJsonLine` ignores a write to an exited process, but the line stayed in the stream's buffer, and `close` threw when it flushed.
  `CellCoordinator` also threw if the process had exited before it was identified. So timing decided whether an early exit was an exit or an I/O error.
  `LocalAgent` closed its child's input in the same way.
- **Fix.** Both use `Commands.closeInput`, and their polling reports the exit like any later one.
- **Tests.** That test, unchanged, and `CommandsTest.inputOfAnExitedProcessIsDiscarded`.
- **Cost.** None.
