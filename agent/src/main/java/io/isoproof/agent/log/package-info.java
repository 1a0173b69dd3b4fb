/**
 * Follows the nodes' logs as they are written, and finds the lines that contain a pattern.
 *
 * <h2>Rules</h2>
 *
 * <p>For {@code log-patterns} and a plugin's crash patterns, each agent follows its nodes' output
 * and log files as they are written. A node's first match of each kind is recorded at once.
 *
 * <ul>
 *   <li>The name of a log file may be a glob. Rotated forms of each matching name, such as {@code
 *       server.log.1} for {@code *.log}, are followed too, unless they are compressed. Renaming and
 *       {@code copytruncate} both work, also while the agent is down. If a truncated log's copy is
 *       already compressed, the rest of it is read from there. Without any copy, only a truncation
 *       by the node's start loses no lines.
 *   <li>At the end, each file is copied to {@code logs/NODE.FILE}, or {@code logs/NODE.2.FILE} for
 *       a second one of that name. So are the rotated forms inside the node's directory.
 *   <li>What a file held before the node's first start is left out. If a start command rewrites the
 *       log, as in trimming it, an earlier line is recognized only if it starts with a date and a
 *       time, as in {@code 2027-01-08 02:00:00} or the formats of Redis, syslog and glog, was in
 *       the last 16 MiB, and is now the first line or follows the same line as before. Any other
 *       rewritten line counts as new and can match, so keep logs from earlier runs elsewhere. A
 *       line that is appended after the earlier content always counts. What the node logs in its
 *       final stop counts.
 *   <li>A pattern is searched for in each line, and again in what follows 32 or more NUL bytes,
 *       which a crash or a truncation can leave in place of a line's end. In a line over 64 KiB, it
 *       finds matches of up to 4 KiB.
 *   <li>Without a match, a node is <em>not checked</em> if none of its log files ever existed, if
 *       one cannot be read or lost lines before they were read, or if the agent needs over 30 s to
 *       catch up at the end.
 * </ul>
 */
@NullMarked
package io.isoproof.agent.log;

import org.jspecify.annotations.NullMarked;
