# A line just before a truncation was missed

**Found by** reading (S6), and reproduced by an independent tester of the faults.

**How it showed.** A node logged PANIC, and `copytruncate` with `compress` followed within one poll. `log-patterns` passed.

**Cause.** A truncation counted as a loss only if the last read had stopped before the end of the file.

**Fix.** Any truncation may lose lines, unless the node was stopped since the last read. The follower then looks for its cursor in a copy, also in the newest compressed one. Without a copy, the node is not checked.

**Still open.** A start command that overwrites a log with the bytes that it held before the run cannot be told from one that appends. The modification time changes in both cases, and inotify reports both alike. Reading the old content again would fail correct databases for an earlier run's lines. An independent reviewer also showed that an empty log that is written, truncated and compressed between two polls looks unchanged. Reading every new compressed file would cover that, and was not tried.

**Test.** `LogFollowerTest.copyThatIsCompressedBetweenPollsIsReadFromTheCursor` and `truncationWithoutACopyIsAGapUnlessItIsPartOfAStart`. `fileThatIsOverwrittenWithItsOwnContentIsReadAgain` and `firstLineOfAnEmptyLogIsReadFromACompressedCopy` are expected to fail.
