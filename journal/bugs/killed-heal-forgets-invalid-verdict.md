# A killed `heal` turned `invalid` into `unknown`

**Found by** an independent test of the fixes to `heal`.

**How it showed.** A fleet run exited with 1 [without its proofs](invalid-run-without-proof-is-final.md). Its `heal` got SIGKILL, and `status` then exited with 2. So did a second `heal` whose check timed out. The history was intact.

**Cause.** `StatusBackup` kept the earlier status only in memory, while the attempt overwrote `status.json` with its progress.

**Fix.** An attempt first copies an invalid status to `status-backup.json`, and deletes that when it ends. Until then, the copy has the outcome unless `status.json` has a final one.

**Test.** `RunFilesTest.killedAttemptKeepsAnInvalidOutcome`.
