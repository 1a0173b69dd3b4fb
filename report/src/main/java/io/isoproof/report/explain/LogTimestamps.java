package io.isoproof.report.explain;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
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
record LogTimestamps(Instant runStart, ZoneOffset zone) {
  /** A later timestamp is part of the message. */
  private static final int MAX_PREFIX_LENGTH = 120;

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

  /** Returns the time of the first of {@code lines} that has a timestamp without an offset. */
  OptionalLong findLocalMillis(List<String> lines) {
    return lines.stream()
        .flatMap(line -> parseTimestamp(line).stream())
        .filter(stamp -> stamp.offset == null)
        .mapToLong(stamp -> stamp.time.toInstant(zone).toEpochMilli())
        .findFirst();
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

  private int findNearestYear(int monthNumber) {
    OffsetDateTime start = runStart.atOffset(ZoneOffset.UTC);
    return start.getYear() + (start.getMonthValue() - monthNumber) / 6;
  }

  private Timestamp convertMatch(Matcher match) {
    String year = match.group("year");
    String month = match.group("month");
    int monthNumber = month.length() == 3 ? MONTHS.indexOf(month) / 4 + 1 : Integer.parseInt(month);
    String fraction = match.group("fraction");
    String offset = match.group("zone");
    return new Timestamp(
        LocalDateTime.of(
            year.isEmpty()
                ? findNearestYear(monthNumber)
                : Integer.parseInt(year) + (year.length() == 2 ? 2000 : 0),
            monthNumber,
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
