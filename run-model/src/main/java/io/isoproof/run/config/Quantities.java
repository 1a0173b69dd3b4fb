package io.isoproof.run.config;

import static java.util.Objects.requireNonNull;

import io.isoproof.api.FaultParameter;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats durations and sizes. */
public final class Quantities {
  private static final Pattern DURATION_PART =
      Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?(ms|s|m|h|d) ?");
  private static final Pattern DURATION = Pattern.compile("(?:" + DURATION_PART + "){1,5}");
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Duration MAX_DURATION = Duration.ofDays(365);
  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,6}(?:\\.\\d{1,6})?) ?([kmgt])(?:i?b)?");

  private Quantities() {}

  /** Parses a duration such as {@code 500ms}, {@code 2.5s} or {@code 1h30m}. */
  public static Duration parseDuration(String text) {
    String normalized = text.strip().toLowerCase(Locale.ROOT);
    if (!normalized.equals("0") && !DURATION.matcher(normalized).matches()) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a duration. Write a number with a unit, such as 500ms, 60s or 1h30m.");
    }
    Duration duration =
        Duration.ofMillis(
            DURATION_PART
                .matcher(normalized)
                .results()
                .mapToLong(
                    part ->
                        Math.round(
                            Double.parseDouble(part.group(1))
                                * requireNonNull(MILLIS_BY_UNIT.get(part.group(2)))))
                .sum());
    if (duration.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException("'" + text + "' is longer than the limit of 365d.");
    }
    return duration;
  }

  /** Parses a duration that may have a sign. */
  static long parseSignedMillis(String text) {
    long millis = parseDuration(text.replaceFirst("^[-+]", "")).toMillis();
    return text.startsWith("-") ? -millis : millis;
  }

  /** Formats a duration in seconds, exactly, as {@link #parseDuration} reads it. */
  public static String formatMillis(long millis) {
    return FaultParameter.SignedDuration.formatValue(Duration.ofMillis(millis));
  }

  public static String formatDuration(Duration duration) {
    return formatMillis(duration.toMillis());
  }

  /** Parses a size such as {@code 512m} or {@code 20g}. Units are powers of 1,024. */
  public static long parseSize(String text) {
    Matcher size = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
    long byteCount =
        size.matches()
            ? (long)
                Math.scalb(Double.parseDouble(size.group(1)), 10 * " kmgt".indexOf(size.group(2)))
            : 0;
    if (byteCount == 0) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not a size. Write a positive number with a unit, such as 512m or 20g.");
    }
    return byteCount;
  }

  public static String formatSize(long byteCount) {
    boolean isLarge = byteCount >= 1 << 30;
    return String.format(
        Locale.ROOT,
        "%.1f %s",
        Math.scalb((double) byteCount, isLarge ? -30 : -20),
        isLarge ? "GiB" : "MiB");
  }
}
