# A line from before the run matches if the log is rewritten

**Found by** an independent tester of the fix for [overwritten logs](BUG-truncated-log-line-is-missed.md).

**How it shows.** A start command runs `tail -n 1000 log > tmp; mv tmp log`. A PANIC from before the run gives 4.

**Cause.** A rewritten log is read again.

**No fix.** The file is the same if the server logs that PANIC again. Skipping it would pass a broken database, which is worse.

**Test.** `LogFollowerTest.earlierLineOfATrimmedLogDoesNotMatch` is expected to fail.
