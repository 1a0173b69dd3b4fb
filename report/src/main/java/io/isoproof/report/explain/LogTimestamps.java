package io.isoproof.report.explain;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the time of a log's lines. Immutable.
 *
 * @param runStart supplies the year of a format without one
 * @param zone applies to timestamps without an offset
 */
record LogTimestamps(Instant runStart, ZoneId zone) {
  /** A later timestamp is part of the message. */
  private static final int MAX_PREFIX_LENGTH = 120;

  private static final int ZONE_STEP_SECONDS = 15 * 60;
  private static final String MONTHS = "Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec";
  private static final String TIME =
      "(?<hour>\\d{1,2}):(?<minute>\\d\\d):(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?"
          + "(?: ?(?<zone>Z\\b|UTC\\b|GMT\\b|[-+]\\d\\d(?::?\\d\\d)?\\b))?";

  /** ISO 8601 and its variants; mysqld_safe and CockroachDB; glog; Redis; syslog. */
  private static final List<Pattern> FORMATS =
      List.of(
          Pattern.compile("(?<year>\\d{4})[-/](?<month>\\d\\d)[-/](?<day>\\d\\d)[T ] ?" + TIME),
          Pattern.compile("^[IWEF]?(?<year>\\d\\d)(?<month>\\d\\d)(?<day>\\d\\d) +" + TIME),
          Pattern.compile("^[IWEF](?<year>)(?<month>\\d\\d)(?<day>\\d\\d) " + TIME),
          Pattern.compile("(?<day>\\d\\d) (?<month>" + MONTHS + ") (?<year>\\d{4}) " + TIME),
          Pattern.compile("^(?<year>)(?<month>" + MONTHS + ") +(?<day>\\d\\d?) " + TIME));

  private record Timestamp(LocalDateTime time, @Nullable ZoneOffset offset) {}

  /**
   * Returns the timestamps of a log that starts with {@code firstLines}. A node's log starts within
   * minutes of its run, and zones are quarters of an hour apart, so the first timestamp shows its
   * zone. The zone of an older log is taken to be this machine's.
   */
  static LogTimestamps calibrateZone(List<String> firstLines, Instant runStart) {
    LogTimestamps local = new LogTimestamps(runStart, ZoneId.systemDefault());
    for (String line : firstLines) {
      Timestamp first = local.parseTimestamp(line).orElse(null);
      if (first != null && first.offset == null) {
        long seconds = Duration.between(runStart, first.time.toInstant(ZoneOffset.UTC)).toSeconds();
        // The node's clock may be up to 3 minutes behind the coordinator's.
        long zoneSeconds = Math.floorDiv(seconds + 180, ZONE_STEP_SECONDS) * ZONE_STEP_SECONDS;
        return zoneSeconds < -12 * 3600 || zoneSeconds > 14 * 3600
            ? local
            : new LogTimestamps(runStart, ZoneOffset.ofTotalSeconds((int) zoneSeconds));
      }
    }
    return local;
  }

  /** Returns the milliseconds since 1970 at which {@code line} was written, if it states them. */
  OptionalLong parseMillis(String line) {
    return parseTimestamp(line)
        .map(stamp -> stamp.time.atZone(stamp.offset == null ? zone : stamp.offset))
        .map(time -> OptionalLong.of(time.toInstant().toEpochMilli()))
        .orElse(OptionalLong.empty());
  }

  private Optional<Timestamp> parseTimestamp(String line) {
    for (Pattern format : FORMATS) {
      Matcher match = format.matcher(line).region(0, Math.min(line.length(), MAX_PREFIX_LENGTH));
      if (match.find()) {
        try {
          return Optional.of(convertMatch(match));
        } catch (DateTimeException _) {
          return Optional.empty();
        }
      }
    }
    return Optional.empty();
  }

  private Timestamp convertMatch(Matcher match) {
    String year = match.group("year");
    String month = match.group("month");
    String fraction = match.group("fraction");
    String offset = match.group("zone");
    return new Timestamp(
        LocalDateTime.of(
            year.isEmpty()
                ? runStart.atZone(ZoneOffset.UTC).getYear()
                : Integer.parseInt(year) + (year.length() == 2 ? 2000 : 0),
            month.length() == 3 ? MONTHS.indexOf(month) / 4 + 1 : Integer.parseInt(month),
            Integer.parseInt(match.group("day")),
            Integer.parseInt(match.group("hour")),
            Integer.parseInt(match.group("minute")),
            Integer.parseInt(match.group("second")),
            fraction == null ? 0 : Integer.parseInt((fraction + "00000000").substring(0, 9))),
        offset == null
            ? null
            : Character.isLetter(offset.charAt(0)) ? ZoneOffset.UTC : ZoneOffset.of(offset));
  }
}
