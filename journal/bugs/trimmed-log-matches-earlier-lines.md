# A line from before the run matches if the log is rewritten

**Found by** an independent test of the fix for [overwritten logs](truncated-log-line-is-missed.md).

**How it shows.** A start command runs `tail -n 1000 log > tmp; mv tmp log`. A PANIC from before the run gives 4.

**Cause.** A rewritten log is read again.

**Fix.** Before the first start, the agent stores a digest of each matching line that starts with a date and a time (ISO 8601, Redis, syslog or glog), and later ignores those lines. A server's new line has another timestamp. The cost is a search of each log's last 16 MiB, for at most 5 s.

**A regression of that fix.** An independent test appended a line that was identical to an earlier one, and it was ignored. Now a line after a log's earlier content always counts. In a rewritten or new file, a line is ignored only if it is the first one or follows the same line as before. So a start command that filters out the preceding line causes a match, and a server with a frozen clock can repeat a line unnoticed only in those two positions of such a file.

**No fix without a timestamp.** A start command that trims `started, PANIC` to `PANIC` leaves the same file, by the same system calls, as a server that truncates its log and panics before it has started. Skipping the line would pass a broken database, which is worse.

**Test.** `LogFollowerTest.trimmedLogMatchesOnlyALineWithANewTimestamp`, `appendedRepetitionOfTheEarlierContentMatches`, `earlierLineThatIsAppendedToATrimmedLogMatches` and `repeatedLineWithATimestampInItsMessageMatches`. `earlierLineOfATrimmedLogMatchesIfItHasNoTimestamp` shows the limit.
