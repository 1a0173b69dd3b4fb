# Following logs

## Problem

Each agent searched its nodes' logs once, at the end. That missed a line that had been rotated away, read a 150 MB line into one string, took time that grew with the log, matched what an earlier run had left in a named log file, and lost all evidence with the machine.

## Options

| Option | Result |
|---|---|
| A position for each path, as `tail -F` has | Rejected by reasoning. It loses what is written between a poll and a rotation, and cannot detect a file that was truncated and has grown past the position. A writer without `O_APPEND` causes exactly that |
| A position for each inode | Handles renames. A `copytruncate` copy has a new inode, so it is either ignored, which loses lines, or read from its start, which matches content from before the run |
| inotify | Needs the same reasoning about content after each event, and again after an agent restart |
| A cursor of an offset and a checksum of the first and the last 1 KiB before it | Chosen. One rule covers renames, copies, truncation and restarts: a file continues at the furthest known cursor whose content it has |

Only the last was built. Two details were found while designing it:

- A copy in progress is shorter than every cursor, and would be read from its start. A new file is therefore left alone while it is a prefix of what another file's cursor has passed.
- The cursors from before the run are kept for the whole run, because a copy can end before the latest cursor.

A cursor stays before an unterminated line, so no partial line is stored. Such a line matches early only if `Matcher.hitEnd` is false: `ERROR(?!.*benign)` must not match a line that a buffered writer has split.

## Cost and limits

Memory is one 64 KiB buffer. Cursors are synced every 5 s and at each rotation or match, not at each poll, so that they do not compete with the database's own syncs. A restarted agent reads at most those 5 s again.

A line that is written and truncated between two polls, 500 ms apart, without a copy beside the log, is missed without notice.
