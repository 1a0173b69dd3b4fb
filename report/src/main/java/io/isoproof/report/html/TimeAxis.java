package io.isoproof.report.html;

import io.isoproof.history.HistorySource;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Converts wall times to seconds since the start of the workload. */
public record TimeAxis(long originMicros) {
  /** A time in 2001. Smaller wall times count from the start of a Jepsen test, not from 1970. */
  private static final long MIN_CALENDAR_MICROS = 1_000_000_000_000_000L;

  private static final DateTimeFormatter CALENDAR_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS 'UTC'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  static TimeAxis create(RunLog runLog, HistorySource history) {
    return runLog.getPhases().stream()
        .filter(phase -> phase.phase() == RunPhase.RUNNING)
        .findFirst()
        .map(phase -> new TimeAxis(phase.timeMillis() * 1000))
        .or(() -> runLog.findRunStart().map(start -> new TimeAxis(start.timeMillis() * 1000)))
        .orElseGet(() -> createFromFirstTransaction(history));
  }

  /** Returns the date and time, or an empty string for a time that does not count from 1970. */
  public static String formatCalendarTime(long wallMicros) {
    return wallMicros < MIN_CALENDAR_MICROS
        ? ""
        : CALENDAR_FORMAT.format(Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS));
  }

  public String formatElapsedTime(long wallMicros) {
    return String.format(Locale.ROOT, "%,.3f s", toSeconds(wallMicros));
  }

  double toSeconds(long wallMicros) {
    return (wallMicros - originMicros) / 1e6;
  }

  private static TimeAxis createFromFirstTransaction(HistorySource history) {
    long firstMicros =
        history.getTransactionCount() == 0
            ? 0
            : history.getTransaction(0).timing().wallStartMicros();
    return new TimeAxis(firstMicros < MIN_CALENDAR_MICROS ? 0 : firstMicros);
  }
}
