package io.isoproof.report.html;

import io.isoproof.report.html.Plot.Series;
import io.isoproof.report.html.Plot.Style;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.MetricsSample.Latency;
import io.isoproof.run.log.MetricsSample.RecorderHealth;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;

/**
 * Plots metrics samples. In a long run a point merges several: rates are averaged, and latency and
 * recorder health keep their worst value. Immutable.
 */
final class SamplePlots {
  private final List<List<MetricsSample>> points;
  private final List<Double> times;

  SamplePlots(List<MetricsSample> samples, TimeAxis axis) {
    points =
        samples.stream()
            .sorted(Comparator.comparingLong(MetricsSample::timeMillis))
            .gather(Gatherers.windowFixed(samples.size() / Limits.MAX_PLOT_POINTS + 1))
            .toList();
    times = points.stream().map(point -> axis.toSeconds(computeMidpointMicros(point))).toList();
  }

  List<Plot> createWorkloadPlots() {
    List<Series> rates =
        List.of(
            createRateSeries("committed", "green", MetricsSample::okCount),
            createRateSeries("failed", "gray", MetricsSample::failCount),
            createRateSeries("indeterminate", "amber", MetricsSample::indeterminateCount));
    return List.of(
        new Plot("Transactions a second", Style.LINEAR, times, rates),
        createLatencyPlot("Transaction latency (ms)", MetricsSample::transactionLatency));
  }

  List<Plot> createRecorderPlots() {
    List<Series> counts =
        List.of(
            createRecorderSeries("reachable", "gray", RecorderHealth::reachable),
            createRecorderSeries("acknowledging", "green", RecorderHealth::active),
            Series.create("majority", "red", points, SamplePlots::computeMajority));
    return List.of(
        new Plot("Recorders", Style.STEPS, times, counts),
        createLatencyPlot("Recording latency (ms)", MetricsSample::recordingLatency));
  }

  private Series createRateSeries(
      String label, String color, ToLongFunction<MetricsSample> getCount) {
    return Series.create(
        label,
        color,
        points,
        point ->
            point.stream().mapToLong(getCount).sum()
                * 1e3
                / point.stream().mapToLong(MetricsSample::intervalMillis).sum());
  }

  private Plot createLatencyPlot(String title, Function<MetricsSample, Latency> getLatency) {
    return new Plot(
        title,
        Style.LOGARITHMIC,
        times,
        List.of(
            createLatencySeries("maximum", "red", getLatency.andThen(Latency::maxMicros)),
            createLatencySeries("p99", "amber", getLatency.andThen(Latency::p99Micros)),
            createLatencySeries("p95", "purple", getLatency.andThen(Latency::p95Micros)),
            createLatencySeries("p50", "blue", getLatency.andThen(Latency::p50Micros))));
  }

  private Series createLatencySeries(
      String label, String color, Function<MetricsSample, Long> getMicros) {
    return Series.create(
        label,
        color,
        points,
        point ->
            point.stream()
                .map(getMicros)
                .filter(micros -> micros > 0)
                .mapToDouble(micros -> micros / 1e3)
                .max()
                .orElse(Double.NaN));
  }

  private Series createRecorderSeries(
      String label, String color, Predicate<RecorderHealth> isCounted) {
    return Series.create(
        label,
        color,
        points,
        point ->
            point.stream()
                .filter(sample -> !sample.recorders().isEmpty())
                .mapToDouble(
                    sample -> (double) sample.recorders().stream().filter(isCounted).count())
                .min()
                .orElse(Double.NaN));
  }

  private static double computeMajority(List<MetricsSample> point) {
    int recorderCount = point.getFirst().recorders().size();
    int majority = recorderCount / 2 + 1;
    return recorderCount == 0 ? Double.NaN : majority;
  }

  private static long computeMidpointMicros(List<MetricsSample> point) {
    long startMillis = point.getFirst().timeMillis() - point.getFirst().intervalMillis();
    return (startMillis + point.getLast().timeMillis()) * 500;
  }
}
