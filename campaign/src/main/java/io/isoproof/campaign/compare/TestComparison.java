package io.isoproof.campaign.compare;

import io.isoproof.campaign.run.RunResult;
import io.isoproof.campaign.run.RunResult.Anomaly;
import io.isoproof.campaign.run.RunResult.Measurements;
import io.isoproof.campaign.run.TestSetup;
import io.isoproof.proof.AnomalyType;
import io.isoproof.report.AnomalyTotal;
import io.isoproof.report.Formats;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.schedule.Keywords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What has changed in one test. */
record TestComparison(ComparedTest before, ComparedTest after) {
  /** In the order of the output. */
  enum Change {
    NEW,
    RETURNED,
    VANISHED,
    REMAINS
  }

  /** Returns why the two sides cannot be compared, or nothing if they can. */
  List<String> listObstacles() {
    List<String> obstacles = new ArrayList<>(listScopeDifferences());
    if (!before.hasVerdict()) {
      obstacles.add("no run has a verdict before");
    }
    if (!after.hasVerdict()) {
      obstacles.add("no run has a verdict after");
    } else if (after.missingRunCount() > 0) {
      obstacles.add("runs are missing after");
    }
    return obstacles;
  }

  /** A proof counts even beside a gap, but an absence needs a verdict. */
  Optional<Change> classifyAnomaly(AnomalyType type) {
    if (!listScopeDifferences().isEmpty()) {
      return Optional.empty();
    }
    if (before.hasAnomaly(type)) {
      return after.hasAnomaly(type)
          ? Optional.of(Change.REMAINS)
          : Optional.of(Change.VANISHED).filter(_ -> after.hasVerdict());
    }
    return Optional.of(before.earlierTypes().contains(type) ? Change.RETURNED : Change.NEW)
        .filter(_ -> after.hasAnomaly(type) && before.hasVerdict());
  }

  /**
   * Returns whether {@code type} fails the test now, and did not before. That includes a type that
   * was known, and exceeds its declaration now.
   */
  boolean isRegression(AnomalyType type) {
    return classifyAnomaly(type).isPresent() && failsWith(after, type) && !failsWith(before, type);
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    listObstacles().forEach(obstacle -> lines.add(formatLine("not comparable", obstacle)));
    listDifferences(TestSetup::variables, /* includesAbsent= */ true)
        .forEach(text -> lines.add(formatLine("set-up", text)));
    lines.add(formatLine("outcome", formatOutcomes(before) + " -> " + formatOutcomes(after)));
    if (!listObstacles().isEmpty()) {
      lines.add(formatLine("anomalies", before.formatTypes() + " -> " + after.formatTypes()));
    }
    for (Change change : Change.values()) {
      Stream.of(AnomalyType.values())
          .filter(type -> classifyAnomaly(type).orElse(null) == change)
          .forEach(
              type ->
                  lines.add(
                      formatLine(Keywords.formatKeyword(change), describeAnomaly(type, change))));
    }
    addMeasurement(lines, "rate", Measurements::rate, rate -> Formats.formatCount(rate) + " txn/s");
    addMeasurement(
        lines,
        "latency p50",
        values -> values.latency() == null ? null : values.latency().p50Micros(),
        TestComparison::formatMicros);
    addMeasurement(
        lines,
        "latency p99",
        values -> values.latency() == null ? null : values.latency().p99Micros(),
        TestComparison::formatMicros);
    Optional<Long> outageBefore = computeMedian(before, Measurements::longestOutageMillis);
    Optional<Long> outageAfter = computeMedian(after, Measurements::longestOutageMillis);
    if (outageBefore.isPresent() && outageAfter.isPresent()) {
      lines.add(
          formatLine(
              "longest outage",
              formatOutage(outageBefore.get()) + " -> " + formatOutage(outageAfter.get())));
    }
    return lines;
  }

  static String formatLine(String label, String text) {
    return "  %-14s  %s".formatted(label, text);
  }

  private static boolean failsWith(ComparedTest test, AnomalyType type) {
    return listAnomalies(test, type).stream().anyMatch(anomaly -> !anomaly.known());
  }

  private static List<Anomaly> listAnomalies(ComparedTest test, AnomalyType type) {
    return test.results().stream()
        .flatMap(result -> result.anomalies().stream())
        .filter(anomaly -> anomaly.type() == type)
        .toList();
  }

  private String describeAnomaly(AnomalyType type, Change change) {
    return switch (change) {
      case NEW, RETURNED ->
          type + ": " + formatOccurrences(after, type) + ". " + type.getDescription();
      case VANISHED ->
          type + ": " + formatOccurrences(before, type) + " -> none" + formatRunShare(0, after);
      case REMAINS ->
          type + ": " + formatOccurrences(before, type) + " -> " + formatOccurrences(after, type);
    };
  }

  private static String formatOccurrences(ComparedTest test, AnomalyType type) {
    List<Anomaly> anomalies = listAnomalies(test, type);
    return AnomalyTotal.formatAmount(
            type,
            anomalies.stream().mapToLong(Anomaly::count).sum(),
            anomalies.stream().allMatch(Anomaly::exact))
        + formatRunShare(anomalies.size(), test)
        + (failsWith(test, type) ? "" : ", known");
  }

  private static String formatRunShare(int runCount, ComparedTest test) {
    int totalCount = test.results().size();
    return totalCount == 1
        ? ""
        : " in " + (runCount == 0 ? "" : runCount + " of ") + totalCount + " runs";
  }

  private static String formatOutcomes(ComparedTest test) {
    return test.results().size() == 1 && test.missingRunCount() == 0
        ? Keywords.formatKeyword(test.results().getFirst().kind())
        : RunResult.formatKindCounts(test.results(), test.missingRunCount());
  }

  private List<String> listScopeDifferences() {
    return listDifferences(TestSetup::scope, /* includesAbsent= */ false);
  }

  /** A part of the scope is absent from results that are not in their run's directory. */
  private List<String> listDifferences(
      Function<TestSetup, Map<String, String>> part, boolean includesAbsent) {
    Map<String, String> oldValues = part.apply(findSetup(before));
    Map<String, String> newValues = part.apply(findSetup(after));
    if (oldValues.isEmpty() || newValues.isEmpty()) {
      return List.of();
    }
    return Stream.concat(oldValues.keySet().stream(), newValues.keySet().stream())
        .distinct()
        .sorted()
        .filter(key -> includesAbsent || (oldValues.containsKey(key) && newValues.containsKey(key)))
        .filter(
            key ->
                !oldValues.getOrDefault(key, "unset").equals(newValues.getOrDefault(key, "unset")))
        .map(
            key ->
                "%s: %s -> %s"
                    .formatted(
                        key,
                        oldValues.getOrDefault(key, "unset"),
                        newValues.getOrDefault(key, "unset")))
        .toList();
  }

  private static TestSetup findSetup(ComparedTest test) {
    return test.results().stream()
        .filter(result -> result.measurements() != null)
        .min(Comparator.comparing(result -> !result.hasVerdict()))
        .map(RunResult::setup)
        .orElseGet(TestSetup::createEmpty);
  }

  private void addMeasurement(
      List<String> lines,
      String label,
      Function<Measurements, @Nullable Long> measurement,
      LongFunction<String> formatter) {
    Optional<Long> oldValue = computeMedian(before, measurement).filter(value -> value > 0);
    Optional<Long> newValue = computeMedian(after, measurement);
    if (oldValue.isPresent() && newValue.isPresent()) {
      lines.add(
          formatLine(
              label,
              String.format(
                  Locale.ROOT,
                  "%s -> %s (%+d%%)",
                  formatter.apply(oldValue.get()),
                  formatter.apply(newValue.get()),
                  Math.round(100.0 * newValue.get() / oldValue.get()) - 100)));
    }
  }

  private static Optional<Long> computeMedian(
      ComparedTest test, Function<Measurements, @Nullable Long> measurement) {
    List<Long> values =
        test.results().stream()
            .filter(RunResult::hasVerdict)
            .flatMap(result -> Optional.ofNullable(result.measurements()).map(measurement).stream())
            .sorted()
            .toList();
    return values.isEmpty()
        ? Optional.empty()
        : Optional.of((values.get((values.size() - 1) / 2) + values.get(values.size() / 2)) / 2);
  }

  private static String formatMicros(long micros) {
    return String.format(Locale.ROOT, "%.2f ms", micros / 1e3);
  }

  /** Outages are measured to about 1 s. */
  private static String formatOutage(long millis) {
    return millis < 1000 ? "under 1s" : Quantities.formatMillis(millis);
  }
}
