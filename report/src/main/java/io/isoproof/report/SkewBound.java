package io.isoproof.report;

import io.isoproof.history.ClockMeasurement;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The widths of the measured intervals between a process's clock and a recorder's. */
public record SkewBound(long medianMicros, long maxMicros) {
  /** Returns empty if there is no measurement. */
  static Optional<SkewBound> summarizeMeasurements(List<ClockMeasurement> measurements) {
    long[] bounds =
        measurements.stream().mapToLong(ClockMeasurement::boundMicros).sorted().toArray();
    return bounds.length == 0
        ? Optional.empty()
        : Optional.of(new SkewBound(bounds[bounds.length / 2], bounds[bounds.length - 1]));
  }

  String formatSummary() {
    return String.format(
        Locale.ROOT, "median %.2f ms, widest %.2f ms", medianMicros / 1e3, maxMicros / 1e3);
  }
}
