package io.isoproof.report.html;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.isoproof.history.ClockMeasurement;
import io.isoproof.report.html.Plot.Series;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Plots the range of the processes' clock offsets, and the measured skew bound. */
final class ClockPlot {
  private static final int MAX_POINT_COUNT = 500;
  private static final int MIN_MEASUREMENTS_PER_POINT = 20;
  private static final int MIN_MEASUREMENTS_PER_STREAM = 2;

  private ClockPlot() {}

  /** Plots {@code measurements}, which are ordered by time, so that a point covers most streams. */
  static Plot createPlot(List<ClockMeasurement> measurements, TimeAxis axis) {
    List<List<ClockMeasurement>> points =
        measurements.isEmpty() ? List.of() : groupByTime(measurements);
    return new Plot(
        "Clock offsets and skew bound (ms)",
        Plot.Style.LINEAR,
        points.stream()
            .map(point -> axis.toSeconds(point.get(point.size() / 2).wallMicros()))
            .toList(),
        List.of(
            createSeries("highest offset", "blue", points, ClockMeasurement::offsetMicros, 1),
            createSeries("lowest offset", "purple", points, ClockMeasurement::offsetMicros, 0),
            createSeries("median bound", "green", points, ClockMeasurement::boundMicros, 0.5),
            createSeries("widest bound", "amber", points, ClockMeasurement::boundMicros, 1)));
  }

  private static List<List<ClockMeasurement>> groupByTime(List<ClockMeasurement> measurements) {
    long streamCount = measurements.stream().mapToInt(ClockMeasurement::stream).distinct().count();
    long measurementsPerPoint =
        Math.max(MIN_MEASUREMENTS_PER_POINT, streamCount * MIN_MEASUREMENTS_PER_STREAM);
    int pointCount = Math.clamp(measurements.size() / measurementsPerPoint, 1, MAX_POINT_COUNT);
    long startMicros = measurements.getFirst().wallMicros();
    long intervalMicros = (measurements.getLast().wallMicros() - startMicros) / pointCount + 1;
    return List.copyOf(
        measurements.stream()
            .collect(
                groupingBy(
                    measurement -> (measurement.wallMicros() - startMicros) / intervalMicros,
                    TreeMap::new,
                    toList()))
            .values());
  }

  private static Series createSeries(
      String label,
      String color,
      List<List<ClockMeasurement>> points,
      ToLongFunction<ClockMeasurement> getMicros,
      double quantile) {
    return Series.create(
        label,
        color,
        points,
        point ->
            point.stream()
                    .mapToLong(getMicros)
                    .sorted()
                    .toArray()[(int) (quantile * (point.size() - 1))]
                / 1e3);
  }
}
