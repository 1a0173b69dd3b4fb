# A glob in `log-files` missed rotated files

**Found by** an independent test of faults.

**How it showed.** With `*.log`, a PANIC line that was rotated to `server.log.1` while the agent was down did not fail `log-patterns`.

**Cause.** `LogPaths.listAllFiles` searched for rotated forms of the literal text `*.log`.

**Fix.** A file is a rotated form if its name before a rotation suffix matches the glob.

**Test.** `LogPathsTest`.
