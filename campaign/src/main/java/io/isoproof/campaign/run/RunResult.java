package io.isoproof.campaign.run;

import io.isoproof.proof.AnomalyType;
import io.isoproof.report.CellScoped;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.RunDetails;
import io.isoproof.report.RunResults;
import io.isoproof.report.TransactionLatency;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.outcome.Coverage;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunDuration;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a campaign keeps of a run, also after it has deleted the run's directory.
 *
 * @param anomalies the forbidden types that are proven
 * @param measurements null if the run has no results.json
 * @param interrupted whether the run was ended from outside before it showed anything, so that it
 *     can be repeated without losing a result
 * @param warning what went wrong with the run's processes, or null. It may pass after its heal
 */
public record RunResult(
    RunOutcome.Kind kind,
    String reason,
    List<Anomaly> anomalies,
    @Nullable Measurements measurements,
    TestSetup setup,
    boolean interrupted,
    @Nullable String warning) {

  /**
   * The anomalies of one type.
   *
   * @param exact false if {@code count} is a lower bound
   * @param known whether the test file's {@code known-anomalies} cover them all
   */
  public record Anomaly(AnomalyType type, long count, boolean exact, boolean known) {}

  /** The null components are those that the history or the release of the run lacks. */
  public record Measurements(
      long transactionCount,
      long stuckFaultCount,
      @Nullable Long rate,
      @Nullable TransactionLatency latency,
      @Nullable Long longestOutageMillis) {}

  public static RunResult createMissing(RunOutcome.Kind kind, String reason) {
    return new RunResult(kind, reason, List.of(), null, TestSetup.createEmpty(), false, null);
  }

  /** Summarizes {@code results}, which are those in {@code directory}. */
  public static RunResult summarizeResults(RunResults results, Path directory) throws IOException {
    RunFiles files = new RunFiles(directory);
    Optional<RunDetails> details = results.findDetails();
    return new RunResult(
        results.outcome(),
        results.reason(),
        results.anomalyTypes().stream().map(type -> countAnomalies(results, type)).toList(),
        new Measurements(
            results.statistics().transactionCount(),
            details.map(RunDetails::listFaults).orElse(List.of()).stream()
                .filter(fault -> fault.state() == FaultState.STUCK)
                .count(),
            details.map(RunDetails::rate).map(rate -> rate.actual()).orElse(null),
            details.map(RunDetails::latency).orElse(null),
            details.map(RunDetails::coverage).map(Coverage::longestOutageMillis).orElse(null)),
        TestSetup.describeRun(
            results, files.hasManifest() ? files.readManifest().configuration() : null),
        false,
        null);
  }

  /** Reads the result of a run that has no process left. It passes only if all its files say so. */
  public static RunResult readEndedRun(Path directory) throws IOException {
    RunFiles files = new RunFiles(directory);
    Optional<RunOutcome> outcome = files.readOutcome();
    Optional<RunResults> results = ResultsJson.findResults(directory);
    RunResult result;
    if (results.isPresent()) {
      result = summarizeResults(results.get(), directory);
      if (outcome.isPresent()) {
        result = result.addProblem(outcome.get().kind(), outcome.get().formatReason());
      }
    } else {
      result =
          outcome
              .filter(value -> !value.kind().isPassing())
              .map(value -> createMissing(value.kind(), value.formatReason()))
              .orElse(createMissing(RunOutcome.Kind.UNKNOWN, "The run has no results."));
    }
    Optional<RunDetails> details = results.flatMap(RunResults::findDetails);
    boolean isRepeatable =
        result.isRepeatable(
            details.map(RunDetails::duration).orElse(null),
            details.map(RunDetails::health).orElse(List.of()));
    return isRepeatable && (outcome.isEmpty() || files.isStopRequested())
        ? result.markInterrupted()
        : result;
  }

  /**
   * Returns whether the workload ended early, and the run found nothing. The outcome unknown takes
   * precedence over a failed health check and a stuck fault, so it does not rule them out.
   */
  boolean isRepeatable(@Nullable RunDuration duration, List<HealthCheck> health) {
    return (duration == null || duration.earlyEnd() != null)
        && (passes() || kind == RunOutcome.Kind.UNKNOWN)
        && anomalies.stream().allMatch(Anomaly::known)
        && health.stream().noneMatch(check -> check.status() == HealthCheck.Status.FAILED)
        && (measurements == null || measurements.stuckFaultCount == 0);
  }

  /** The results of an earlier release have no counts. */
  private static Anomaly countAnomalies(RunResults results, AnomalyType type) {
    List<Incident> incidents =
        results.incidents().stream()
            .map(CellScoped::value)
            .filter(incident -> incident.anomalies().stream().anyMatch(part -> part.type() == type))
            .toList();
    boolean isKnown =
        results.outcome().isPassing()
            || (!incidents.isEmpty() && incidents.stream().allMatch(Incident::known));
    return results.anomalyCounts().stream()
        .filter(total -> total.type() == type)
        .findFirst()
        .map(total -> new Anomaly(type, total.count(), total.exact(), isKnown))
        .orElse(new Anomaly(type, 1, false, isKnown));
  }

  /** Returns a text such as {@code 2 valid, 1 invalid, 3 not run}. */
  public static String formatKindCounts(List<RunResult> results, long missingRunCount) {
    return Stream.concat(
            results.stream()
                .collect(
                    Collectors.groupingBy(RunResult::kind, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .map(entry -> entry.getValue() + " " + Keywords.formatKeyword(entry.getKey())),
            missingRunCount > 0 ? Stream.of(missingRunCount + " not run") : Stream.empty())
        .collect(Collectors.joining(", "));
  }

  public boolean passes() {
    return kind.isPassing();
  }

  /** Returns whether the absence of an anomaly from this run is evidence. */
  public boolean hasVerdict() {
    return measurements != null
        && kind != RunOutcome.Kind.UNKNOWN
        && kind != RunOutcome.Kind.BAD_INPUT;
  }

  public boolean hasAnomaly(AnomalyType type) {
    return anomalies.stream().anyMatch(anomaly -> anomaly.type == type);
  }

  /** Returns this result with the outcome {@code otherKind}, if that is the more decisive one. */
  public RunResult addProblem(RunOutcome.Kind otherKind, String otherReason) {
    return otherKind.isPassing()
            || RunOutcome.Kind.selectHighestPrecedence(Stream.of(kind, otherKind)) == kind
        ? this
        : new RunResult(otherKind, otherReason, anomalies, measurements, setup, false, warning);
  }

  /** Returns the warning if the run passes, because reports then omit its reason. */
  public Optional<String> findHiddenWarning() {
    return Optional.ofNullable(warning).filter(_ -> passes());
  }

  public RunResult addWarning(String sentence) {
    return new RunResult(
        kind, sentence + " " + reason, anomalies, measurements, setup, interrupted, sentence);
  }

  public RunResult markInterrupted() {
    return new RunResult(kind, reason, anomalies, measurements, setup, true, warning);
  }
}
