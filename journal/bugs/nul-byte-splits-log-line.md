# A NUL byte hid a log line from its pattern

**Found by** an independent test of the health checks.

**How it showed.** `ERROR.*corrupt` did not match a line with a NUL in a key between those words, and the run exited with 0.

**Cause.** `LogFile` ended a line at every NUL, to skip those that a truncation leaves.

**Fix.** It skips only the NULs at the start of a line.

**Test.** `LogFollowerTest.nulByteInALineDoesNotEndIt`.
