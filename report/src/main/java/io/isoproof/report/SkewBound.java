package io.isoproof.report;

import io.isoproof.checker.CheckResult;
import io.isoproof.history.ClockMeasurement;
import io.isoproof.history.HistorySource;
import java.util.Locale;
import java.util.Optional;

/**
 * The widths of the measured intervals between a process's clock and a recorder's.
 *
 * @param maxMicros if the check uses real-time order, includes the uncertainty of transactions
 *     whose process lacked samples
 */
public record SkewBound(long medianMicros, long maxMicros) {
  /** Returns empty if there is no measurement. */
  static Optional<SkewBound> summarizeMeasurements(HistorySource history, CheckResult result) {
    // A check without real-time order has not read the times, which are costly to decode.
    long uncertaintyMicros = result.usesRealtimeOrder() ? history.getMaxTimeUncertaintyMicros() : 0;
    long[] bounds =
        history.getClockMeasurements().stream()
            .mapToLong(ClockMeasurement::boundMicros)
            .sorted()
            .toArray();
    return bounds.length == 0
        ? Optional.empty()
        : Optional.of(
            new SkewBound(
                bounds[bounds.length / 2], Math.max(bounds[bounds.length - 1], uncertaintyMicros)));
  }

  SkewBound computeMaxima(SkewBound other) {
    return new SkewBound(
        Math.max(medianMicros, other.medianMicros), Math.max(maxMicros, other.maxMicros));
  }

  String formatSummary() {
    return String.format(
        Locale.ROOT, "median %.2f ms, widest %.2f ms", medianMicros / 1e3, maxMicros / 1e3);
  }
}
