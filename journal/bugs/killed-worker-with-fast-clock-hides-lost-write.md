# A killed worker's fast clock hid a lost write

**Found by** an independent test of clocks.

**How it showed.** The database lost an acknowledged append of a worker process that had a fast wall clock and was then killed. 3 of 11 runs ended `valid`.

**Cause.** A killed process's last transactions have no proven end. `LostWriteDetector` then compared the wall clocks of the writer and the sweep, and ignored an append that seemed to follow the sweep.

**Fix.** The detector reads no wall time. Only proven order, in which the sweep's reads of the key end before the writer starts, excuses a missing append.

**Test.** `CheckerTest.missingAppendWithoutProvenOrderGivesUnknownAtAnyWallTime`. It replaces a test that asserted `valid` for late wall times.
