package io.isoproof.run.state;

import io.isoproof.core.storage.RunCompletion;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A run's current state.
 *
 * @param elapsedMillis the time since the workload started, of {@code durationMillis}
 * @param checkerLag null before the workload and after the verdict
 * @param sweep null unless the final sweep is reading
 * @param faults the faults that are intended, applied or stuck
 * @param anomalyTypes the types that the live checker has proven so far
 * @param anomalyCounts by type, how many of those it has counted. Empty after the verdict, when
 *     results.json has the final counts
 * @param outcome null until the run has finished
 * @param cells the state of each cell. The other components are then their totals
 */
public record RunStatus(
    String runId,
    RunPhase phase,
    int epoch,
    long elapsedMillis,
    long durationMillis,
    int agentCount,
    @Nullable MetricsSample sample,
    @Nullable CheckerLag checkerLag,
    @Nullable SweepProgress sweep,
    List<FaultRecord> faults,
    List<String> anomalyTypes,
    Map<String, Long> anomalyCounts,
    @Nullable RunOutcome outcome,
    List<CellProgress> cells) {
  /** Precedes, in {@code anomalyCounts}, each type with a proof that a declaration covers. */
  public static final String KNOWN_PREFIX = "known ";

  private static final int MAX_LISTED_FAULT_COUNT = 3;

  public RunStatus {
    // Absent from the status files of earlier releases.
    cells = Objects.requireNonNullElse(cells, List.of());
    anomalyCounts = Objects.requireNonNullElse(anomalyCounts, Map.of());
  }

  /** Creates the status of a run without cells and without anomaly counts. */
  public RunStatus(
      String runId,
      RunPhase phase,
      int epoch,
      long elapsedMillis,
      long durationMillis,
      int agentCount,
      @Nullable MetricsSample sample,
      @Nullable CheckerLag checkerLag,
      List<FaultRecord> faults,
      List<String> anomalyTypes,
      @Nullable RunOutcome outcome) {
    this(
        runId,
        phase,
        epoch,
        elapsedMillis,
        durationMillis,
        agentCount,
        sample,
        checkerLag,
        null,
        faults,
        anomalyTypes,
        Map.of(),
        outcome,
        List.of());
  }

  /** Returns the status of a run that is starting or, with an {@code outcome}, has finished. */
  public static RunStatus createIdle(RunManifest manifest, @Nullable RunOutcome outcome) {
    return new RunStatus(
        manifest.runId(),
        outcome == null ? RunPhase.STARTING : RunPhase.FINISHED,
        0,
        0,
        manifest.configuration().duration().toMillis(),
        0,
        null,
        null,
        List.of(),
        List.of(),
        outcome);
  }

  /** Returns how far the run got. */
  public RunCompletion classifyCompletion() {
    if (outcome == null || outcome.needsHeal()) {
      return RunCompletion.UNFINISHED;
    }
    return outcome.kind() == RunOutcome.Kind.BAD_INPUT
            || (outcome.kind() == RunOutcome.Kind.UNKNOWN && elapsedMillis == 0)
        ? RunCompletion.FAILED_START
        : RunCompletion.FINISHED;
  }

  /** Returns the progress line, followed by a line for each cell, recorder and role. */
  public String formatDetails() {
    StringBuilder text =
        new StringBuilder(
            "%s: epoch %d, %d agents\n%s\n".formatted(runId, epoch, agentCount, formatProgress()));
    cells.forEach(cell -> text.append("%-12s %s\n".formatted(cell.name(), cell.description())));
    if (sample != null) {
      for (MetricsSample.RecorderHealth recorder : sample.recorders()) {
        String agent = recorder.replacementAgent();
        text.append(
            "%-12s %s%s\n"
                .formatted(
                    recorder.name(),
                    formatHealth(recorder),
                    agent == null ? "" : ", moved to " + agent));
      }
      for (MetricsSample.RoleUsage usage : sample.roles()) {
        text.append(
            String.format(
                Locale.ROOT,
                "%-12s %d running, %.2f cores, %s, busiest machine at %.0f%%\n",
                usage.role(),
                usage.processCount(),
                usage.cpuCores(),
                Quantities.formatSize(usage.residentBytes()),
                100 * usage.maxMachineUtilization()));
      }
    }
    return text.toString();
  }

  private static String formatHealth(MetricsSample.RecorderHealth recorder) {
    if (!recorder.reachable()) {
      return "unreachable";
    }
    return "%s, %s stored, %s free"
        .formatted(
            recorder.active() ? "active" : "catching up",
            Quantities.formatSize(recorder.storedBytes()),
            Quantities.formatSize(recorder.freeBytes()));
  }

  /** Returns the progress line: time, rate, latency, and whatever is abnormal. */
  public String formatProgress() {
    StringJoiner line = new StringJoiner(" | ");
    line.add(
        phase == RunPhase.RUNNING
            ? "%d/%d s".formatted(elapsedMillis / 1000, durationMillis / 1000)
            : phase.toString());
    if (sweep != null) {
      line.add(sweep.formatProgress());
    }
    if (sample != null && phase != RunPhase.SEALING && phase != RunPhase.CHECKING) {
      long transactionCount = sample.countTransactions();
      line.add(
          String.format(Locale.ROOT, "%,.0f txn/s", sample.computeRate())
              + (transactionCount == 0
                  ? ""
                  : ", " + (100 * sample.okCount() / transactionCount) + "% ok"));
      MetricsSample.Latency latency = sample.transactionLatency();
      if (!latency.equals(MetricsSample.Latency.UNMEASURED)) {
        line.add(
            String.format(
                Locale.ROOT,
                "p50 %.1f ms, p99 %.1f ms",
                latency.p50Micros() / 1e3,
                latency.p99Micros() / 1e3));
      }
      line.add(String.format(Locale.ROOT, "%,d recorded", sample.recordedTotal()));
      long activeCount =
          sample.recorders().stream().filter(MetricsSample.RecorderHealth::active).count();
      if (activeCount < sample.recorders().size()) {
        line.add("%d of %d recorders active".formatted(activeCount, sample.recorders().size()));
      }
      List<String> saturatedRoles =
          sample.roles().stream()
              .filter(MetricsSample.RoleUsage::saturated)
              .map(usage -> usage.role().toString())
              .toList();
      if (phase == RunPhase.RUNNING && !saturatedRoles.isEmpty()) {
        line.add("saturated: " + String.join(", ", saturatedRoles));
      }
    }
    cells.stream()
        .filter(cell -> cell.phase() == RunPhase.FINISHED || !cell.reachable())
        .collect(
            Collectors.groupingBy(
                CellProgress::description,
                LinkedHashMap::new,
                Collectors.mapping(CellProgress::name, Collectors.joining(","))))
        .forEach((description, names) -> line.add(names + " " + description));
    if (checkerLag != null) {
      line.add(checkerLag.formatLag());
    }
    faults.stream()
        .sorted(Comparator.comparing(fault -> fault.state() != FaultState.STUCK))
        .limit(MAX_LISTED_FAULT_COUNT)
        .forEach(
            fault ->
                line.add(
                    (fault.state() == FaultState.STUCK ? "STUCK " : "")
                        + fault.specification().formatDescription()));
    if (faults.size() > MAX_LISTED_FAULT_COUNT) {
      line.add(
          "%d faults in all, %d stuck"
              .formatted(
                  faults.size(),
                  faults.stream().filter(fault -> fault.state() == FaultState.STUCK).count()));
    }
    if (!anomalyTypes.isEmpty()) {
      line.add(
          anomalyTypes.stream()
              .map(this::formatAnomaly)
              .collect(Collectors.joining(", ", "anomalies: ", "")));
    }
    List<String> knownCounts =
        anomalyCounts.keySet().stream()
            .filter(name -> name.startsWith(KNOWN_PREFIX))
            .sorted()
            .map(name -> formatAnomaly(name).substring(KNOWN_PREFIX.length()))
            .toList();
    if (!knownCounts.isEmpty()) {
      line.add("known: " + String.join(", ", knownCounts));
    }
    return line.toString();
  }

  private String formatAnomaly(String type) {
    Long count = anomalyCounts.get(type);
    return count == null ? type : String.format(Locale.ROOT, "%s (%,d)", type, count);
  }
}
