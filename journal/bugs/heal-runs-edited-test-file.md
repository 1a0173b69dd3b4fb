# `heal` ran the commands of an edited test file

**Found by** reading, and reproduced by an independent test of the operator's tools.

**How it showed.** After a run of service A was killed, its test file was edited for service B. `heal` ran B's `stop-command`, killed B and exited 0.

**Cause.** Command text is not stored with a run, so `heal` reads the test file again, and nothing compared the two.

**Fix.** `run.json` has a digest of each local option that came from the file. `heal` uses no option that differs: it refuses to finish the run, or with `--clean-up-only` warns and signals the run's own processes. `--set` gives a changed value on purpose. A command may hold a password, so the digest is 24 bits of salted PBKDF2.

**Test.** `TestFileParserTest.editedCommandIsRestoredOnlyIfTheCommandLineGivesIt`.
