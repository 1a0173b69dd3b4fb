package io.isoproof.agent.log;

import io.isoproof.agent.log.LogFile.End;
import io.isoproof.agent.log.LogFile.Segment;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Digests of the matching lines from before the run, which a start command writes again if it trims
 * a log. Only lines that start with a timestamp are kept, because a server can repeat any other
 * line. In a trimmed log, such a line is the first one or follows the same line as before. Not
 * thread-safe.
 */
final class EarlierLines {
  /** How much of the end of each log is searched. */
  static final long SEARCHED_BYTES = 16 << 20;

  private static final int MAX_DIGEST_COUNT = 20_000;

  /** The dates of ISO 8601, Redis, syslog and glog, whose first letter is the level. */
  private static final String DATE =
      "\\d{4}[-/]\\d\\d[-/]\\d\\d|\\d+:[A-Z] \\d\\d [A-Z][a-z]{2} \\d{4}"
          + "|[A-Z][a-z]{2} [ \\d]\\d|[IWEF]\\d{4,8}";

  /** A date and a time, optionally in brackets or as the first field of a structured line. */
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "\\W{0,3}(?:(?:t|ts|time|timestamp)\\W{1,5}(?:date\\W{1,4})?)?"
              + ("(?:" + DATE + ")[T ]+\\d\\d?:\\d\\d:\\d\\d"));

  private final Set<UUID> digests = new HashSet<>();

  void addLine(LogFile file, Segment segment) throws IOException {
    if (digests.size() < MAX_DIGEST_COUNT && isTimestampedLine(segment)) {
      digests.add(computeDigest("", segment));
      digests.add(computeDigest(file.readPreviousLine(segment.offset()), segment));
    }
  }

  boolean containsLine(LogFile file, Segment segment) throws IOException {
    return !digests.isEmpty()
        && digests.contains(computeDigest(file.readPreviousLine(segment.offset()), segment));
  }

  /** Returns whether {@code segment} may become one of these lines when its rest is written. */
  boolean mayBePartialLine(Segment segment) {
    return !digests.isEmpty() && segment.end() == End.FILE && isTimestampedLine(segment);
  }

  Set<UUID> getDigests() {
    return Set.copyOf(digests);
  }

  void restoreDigests(Set<UUID> storedDigests) {
    digests.addAll(storedDigests);
  }

  private static boolean isTimestampedLine(Segment segment) {
    return segment.startsLine() && TIMESTAMP.matcher(segment.text()).lookingAt();
  }

  private static UUID computeDigest(String previousLine, Segment segment) {
    return UUID.nameUUIDFromBytes((previousLine + segment.text()).getBytes(StandardCharsets.UTF_8));
  }
}
