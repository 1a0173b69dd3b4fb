# A pattern with `^` missed a line after a hole of NUL bytes

**Found as** a limit of [the fix for NUL bytes in a line](nul-byte-splits-log-line.md).

**How it showed.** A log had an unterminated line, 4,096 NUL bytes and `PANIC`, as a crash or a truncation can leave it. `^PANIC$` did not match.

**Cause.** Only NULs at the start of a line or of the read buffer were taken for a hole.

**Fix.** The whole line is searched as before, and so is each part that follows 32 or more NULs.

**Test.** `LogFollowerTest.lineAfterAnUnterminatedLineAndAHoleMatchesFromItsStart`. `patternMatchesAcrossManyNulBytes` is its control.

**Cost.** `^` also matches after 32 NULs of binary data in a line. A shorter hole looks like such data, and starts no line.
