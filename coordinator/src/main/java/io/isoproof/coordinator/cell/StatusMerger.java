package io.isoproof.coordinator.cell;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.MetricsSample.Latency;
import io.isoproof.run.log.MetricsSample.RecorderHealth;
import io.isoproof.run.log.MetricsSample.RoleUsage;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.state.CellProgress;
import io.isoproof.run.state.CheckerLag;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.run.state.SweepProgress;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the statuses of a run's cells. Totals, faults and anomalies are those of all cells. Rates
 * and other current values are those of the active cells, which answer and have not finished.
 */
final class StatusMerger {
  private static final long INTERVAL_MILLIS = 1_000;

  private final RunManifest manifest;
  private final Map<String, RunStatus> statusByCell = new LinkedHashMap<>();
  private final Map<String, RunStatus> activeStatusByCell = new LinkedHashMap<>();

  StatusMerger(
      RunManifest manifest, Map<String, RunStatus> reportedStatuses, Set<String> unreachableCells) {
    this.manifest = manifest;
    for (Cell cell : manifest.listCells()) {
      RunStatus status =
          reportedStatuses.getOrDefault(cell.name(), RunStatus.createIdle(manifest, null));
      statusByCell.put(cell.name(), status);
      if (status.phase() != RunPhase.FINISHED && !unreachableCells.contains(cell.name())) {
        activeStatusByCell.put(cell.name(), status);
      }
    }
  }

  /** Returns the run-wide name of a process that each cell names alike. */
  static String qualifyName(String cellName, String processName) {
    return cellName + "/" + processName;
  }

  RunStatus mergeStatuses(@Nullable RunOutcome outcome) {
    Collection<RunStatus> all = statusByCell.values();
    Collection<RunStatus> active = activeStatusByCell.values();
    return new RunStatus(
        manifest.runId(),
        outcome == null ? decidePhase() : RunPhase.FINISHED,
        all.stream().mapToInt(RunStatus::epoch).max().orElse(0),
        all.stream().mapToLong(RunStatus::elapsedMillis).max().orElse(0),
        manifest.configuration().duration().toMillis(),
        active.stream().mapToInt(RunStatus::agentCount).sum(),
        streamSamples(all).findAny().isEmpty() ? null : mergeSamples(),
        outcome == null ? mergeCheckerLags() : null,
        outcome == null ? mergeSweeps(active) : null,
        all.stream().flatMap(status -> status.faults().stream()).toList(),
        all.stream().flatMap(status -> status.anomalyTypes().stream()).distinct().toList(),
        outcome == null ? sumAnomalyCounts(all) : Map.of(),
        outcome,
        statusByCell.entrySet().stream()
            .map(entry -> describeCell(entry.getKey(), entry.getValue()))
            .toList());
  }

  private static @Nullable SweepProgress mergeSweeps(Collection<RunStatus> statuses) {
    return statuses.stream()
        .flatMap(status -> Stream.ofNullable(status.sweep()))
        .reduce(SweepProgress::mergeProgress)
        .orElse(null);
  }

  private static Map<String, Long> sumAnomalyCounts(Collection<RunStatus> statuses) {
    Map<String, Long> totals = new TreeMap<>();
    statuses.forEach(
        status ->
            status.anomalyCounts().forEach((type, count) -> totals.merge(type, count, Long::sum)));
    return totals;
  }

  /** The run is running while any cell is, and otherwise in the phase of its slowest cell. */
  private RunPhase decidePhase() {
    List<RunPhase> phases = activeStatusByCell.values().stream().map(RunStatus::phase).toList();
    if (phases.contains(RunPhase.RUNNING)) {
      return RunPhase.RUNNING;
    }
    RunPhase phase =
        (phases.isEmpty() ? statusByCell.values().stream().map(RunStatus::phase) : phases.stream())
            .min(Comparator.naturalOrder())
            .orElse(RunPhase.STARTING);
    return phase == RunPhase.FINISHED ? RunPhase.CHECKING : phase;
  }

  private CellProgress describeCell(String name, RunStatus status) {
    if (status.phase() == RunPhase.FINISHED) {
      RunOutcome outcome = status.outcome();
      return new CellProgress(
          name,
          status.phase(),
          true,
          outcome == null ? "finished" : "finished as " + Keywords.formatKeyword(outcome.kind()));
    }
    boolean reachable = activeStatusByCell.containsKey(name);
    return new CellProgress(
        name, status.phase(), reachable, reachable ? status.formatProgress() : "unreachable");
  }

  private @Nullable CheckerLag mergeCheckerLags() {
    return activeStatusByCell.values().stream()
        .map(RunStatus::checkerLag)
        .filter(Objects::nonNull)
        .reduce(
            (first, second) ->
                new CheckerLag(
                    Math.max(first.millis(), second.millis()),
                    first.transactionCount() + second.transactionCount()))
        .orElse(null);
  }

  private MetricsSample mergeSamples() {
    List<MetricsSample> all = streamSamples(statusByCell.values()).toList();
    // A cell stops sampling before its seal.
    List<MetricsSample> current =
        streamSamples(
                activeStatusByCell.values().stream()
                    .filter(status -> status.phase().compareTo(RunPhase.SEALING) < 0)
                    .toList())
            .toList();
    return new MetricsSample(
        all.getFirst().timeMillis(),
        all.stream().mapToLong(MetricsSample::elapsedMillis).max().orElseThrow(),
        INTERVAL_MILLIS,
        sumRates(current, MetricsSample::okCount),
        sumRates(current, MetricsSample::failCount),
        sumRates(current, MetricsSample::indeterminateCount),
        all.stream().mapToLong(MetricsSample::recordedTotal).sum(),
        mergeLatencies(current, MetricsSample::transactionLatency),
        mergeLatencies(current, MetricsSample::recordingLatency),
        activeStatusByCell.entrySet().stream()
            .flatMap(entry -> streamRecorders(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(
            current.stream()
                .flatMap(sample -> sample.roles().stream())
                .collect(
                    Collectors.toMap(
                        RoleUsage::role, usage -> usage, StatusMerger::addUsage, TreeMap::new))
                .values()),
        List.of());
  }

  private static Stream<MetricsSample> streamSamples(Collection<RunStatus> statuses) {
    return statuses.stream().map(RunStatus::sample).filter(Objects::nonNull);
  }

  /** Returns the count in {@link #INTERVAL_MILLIS}. Each sample has an interval of its own. */
  private static long sumRates(List<MetricsSample> samples, ToLongFunction<MetricsSample> count) {
    return Math.round(
        samples.stream()
            .mapToDouble(
                sample ->
                    (double) count.applyAsLong(sample)
                        * INTERVAL_MILLIS
                        / Math.max(1, sample.intervalMillis()))
            .sum());
  }

  /** Returns the highest value of each quantile, which is an upper bound for the whole run. */
  private static Latency mergeLatencies(
      List<MetricsSample> samples, Function<MetricsSample, Latency> latency) {
    return samples.stream()
        .map(latency)
        .reduce(
            Latency.UNMEASURED,
            (first, second) ->
                new Latency(
                    Math.max(first.p50Micros(), second.p50Micros()),
                    Math.max(first.p95Micros(), second.p95Micros()),
                    Math.max(first.p99Micros(), second.p99Micros()),
                    Math.max(first.maxMicros(), second.maxMicros())));
  }

  private static Stream<RecorderHealth> streamRecorders(String cellName, RunStatus status) {
    return streamSamples(List.of(status))
        .flatMap(sample -> sample.recorders().stream())
        .map(
            recorder ->
                new RecorderHealth(
                    qualifyName(cellName, recorder.name()),
                    recorder.reachable(),
                    recorder.active(),
                    recorder.storedBytes(),
                    recorder.freeBytes(),
                    recorder.replacementAgent()));
  }

  private static RoleUsage addUsage(RoleUsage first, RoleUsage second) {
    return new RoleUsage(
        first.role(),
        first.processCount() + second.processCount(),
        first.cpuCores() + second.cpuCores(),
        Math.max(first.maxCpuCores(), second.maxCpuCores()),
        first.residentBytes() + second.residentBytes(),
        Math.max(first.maxResidentBytes(), second.maxResidentBytes()),
        Math.max(first.maxMachineUtilization(), second.maxMachineUtilization()),
        first.saturated() || second.saturated());
  }
}
