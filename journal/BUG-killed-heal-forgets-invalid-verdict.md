# A killed `heal` turns `invalid` into `unknown` (open)

**Found by** an independent tester of the fixes to `heal`.

**How it showed.** A fleet run exited with 1 [without its proofs](BUG-invalid-run-without-proof-is-final.md). Its `heal` got SIGKILL, and `status` then exited with 2. So did a second `heal` whose check timed out. The history was intact.

**Cause.** `StatusBackup` keeps the earlier status only in memory, while the attempt overwrites `status.json` with its progress.

**Fix.** None has been tried. The backup needs a file.

**Test.** `RunFilesTest.killedAttemptKeepsAnInvalidOutcome` is expected to fail.
