# `heal` deleted the files in a cell's `proofs/`

**Found by** reading, and reproduced by a test.

**How it showed.** When `heal` collected a cell again, a user's file in its `proofs/` was gone. So was an earlier proof that the new report lacked.

**Cause.** `CellDirectory` deleted the directory before it moved the new results in.

**Fix.** It uses `ReportDirectory.installReport`, as [every report does](new-report-deletes-proofs.md). A user's file with the path of a new proof is renamed to `FILE.N`.

**Test.** `RootCoordinatorTest.healKeepsTheUsersFilesAmongACellsProofs`.
