package io.isoproof.report.html;

import io.isoproof.checker.AnomalyCount;
import io.isoproof.proof.AnomalyType;
import io.isoproof.report.AnomalyTotal;
import io.isoproof.report.CheckReport;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Plots the counts of each forbidden anomaly type, by the time of the writes. */
final class AnomalyPlot {
  private static final List<String> COLORS =
      List.of("red", "blue", "amber", "purple", "green", "gray");

  private AnomalyPlot() {}

  static Plot createPlot(CheckReport report, TimeAxis axis) {
    List<AnomalyCount> counts = report.result().anomalyCounts();
    long intervalSeconds = counts.stream().mapToLong(AnomalyCount::intervalSeconds).max().orElse(1);
    NavigableMap<Long, Map<AnomalyType, Long>> countsBySecond = sumCounts(counts, intervalSeconds);
    while (countsBySecond.size() > Limits.MAX_PLOT_POINTS) {
      intervalSeconds *= 2;
      countsBySecond = sumCounts(counts, intervalSeconds);
    }
    return createPlot(
        countsBySecond,
        intervalSeconds,
        report.listAnomalyTotals().stream().map(AnomalyTotal::type).toList(),
        axis);
  }

  private static Plot createPlot(
      NavigableMap<Long, Map<AnomalyType, Long>> countsBySecond,
      long intervalSeconds,
      List<AnomalyType> types,
      TimeAxis axis) {
    List<Map<AnomalyType, Long>> points = List.copyOf(countsBySecond.values());
    return new Plot(
        "Anomalies a second, by the time of the write",
        Plot.Style.STEPS,
        countsBySecond.keySet().stream().map(second -> axis.toSeconds(second * 1_000_000)).toList(),
        types.stream()
            .map(
                type ->
                    Plot.Series.create(
                        type.toString(),
                        COLORS.get(types.indexOf(type) % COLORS.size()),
                        points,
                        point -> (double) point.getOrDefault(type, 0L) / intervalSeconds))
            .toList());
  }

  /**
   * {@code intervalSeconds} is a power of 2. An empty interval precedes and follows each other one.
   */
  private static NavigableMap<Long, Map<AnomalyType, Long>> sumCounts(
      List<AnomalyCount> counts, long intervalSeconds) {
    NavigableMap<Long, Map<AnomalyType, Long>> countsBySecond = new TreeMap<>();
    for (AnomalyCount count : counts) {
      count
          .countsBySecond()
          .forEach(
              (second, value) ->
                  countsBySecond
                      .computeIfAbsent(
                          second & -intervalSeconds, _ -> new EnumMap<>(AnomalyType.class))
                      .merge(count.type(), value, Long::sum));
    }
    for (long second : List.copyOf(countsBySecond.keySet())) {
      countsBySecond.putIfAbsent(second - intervalSeconds, Map.of());
      countsBySecond.putIfAbsent(second + intervalSeconds, Map.of());
    }
    return countsBySecond;
  }
}
