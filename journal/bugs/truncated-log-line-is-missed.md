# A line just before a truncation was missed

**Found by** reading, and reproduced by an independent test of the faults.

**How it showed.** A node logged PANIC, and `copytruncate` with `compress` followed within one poll. `log-patterns` passed.

**Cause.** A truncation counted as a loss only if the last read had stopped before the end of the file.

**Fix.** Any truncation may lose lines, unless the node was stopped since the last read. The follower then looks for its cursor in a copy, also in the newest compressed one. Without a copy, the node is not checked.

**Two more cases.** An independent review showed that an empty log that is written, truncated and compressed between two polls looks unchanged. While a log has no cursor, each new compressed form of it is now read.

A start command that wrote a log's earlier bytes again was taken for one that appends. The modification time and inotify report both alike. But Linux discards a privately modified page of a mapping when its file is truncated, and `TruncationDetector` watches such a page. A log that was truncated or replaced is no longer taken for a copy of itself. The mapping needs write access, and ends with the agent's process.

**Test.** `LogFollowerTest`: `copyThatIsCompressedBetweenPollsIsReadFromTheCursor`, `truncationWithoutACopyIsAGapUnlessItIsPartOfAStart`, `firstLineOfAnEmptyLogIsReadFromACompressedCopy`, `fileThatIsOverwrittenWithItsOwnContentIsReadAgain` and `logThatRepeatsItsRotatedContentIsRead`.
