package io.isoproof.report.explain;

import io.isoproof.history.Timing;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Formats times as the nodes' logs have them. */
final class WallClock {
  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private WallClock() {}

  static String formatMillis(long timeMillis) {
    return FORMAT.format(Instant.ofEpochMilli(timeMillis));
  }

  static String formatStart(long startMicros) {
    return startMicros == Timing.UNKNOWN ? "unknown" : formatMillis(startMicros / 1000);
  }

  static String formatLatency(long latencyMicros) {
    return latencyMicros == Timing.UNKNOWN
        ? "unknown"
        : String.format(Locale.ROOT, "%.1f ms", latencyMicros / 1e3);
  }
}
