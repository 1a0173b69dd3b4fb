package io.isoproof.report.html;

import io.isoproof.run.incident.WorkloadPeriod;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Converts wall times to seconds since the start of the workload. */
public record TimeAxis(long originMicros) {
  private static final DateTimeFormatter CALENDAR_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS 'UTC'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /** Returns the date and time, or an empty string for a time that does not count from 1970. */
  public static String formatCalendarTime(long wallMicros) {
    return wallMicros / 1000 < WorkloadPeriod.MIN_CALENDAR_MILLIS
        ? ""
        : CALENDAR_FORMAT.format(Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS));
  }

  public String formatElapsedTime(long wallMicros) {
    return String.format(Locale.ROOT, "%,.3f s", toSeconds(wallMicros));
  }

  double toSeconds(long wallMicros) {
    return (wallMicros - originMicros) / 1e6;
  }
}
