package io.isoproof.report;

import io.isoproof.checker.CheckResult;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.Proof;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.ClusterOutcome;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.ProofClusters;
import io.isoproof.run.outcome.RunEvidence;
import io.isoproof.run.schedule.ClusterNames;
import io.isoproof.run.schedule.Keywords;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the output formats state about one history.
 *
 * @param historyPath the run directory or file, as the user can pass it to a command
 * @param runLog empty for a history that no run recorded
 * @param skewBound null if the history has no clock measurement
 * @param reservedPaths files in the output directory that no proof may replace
 */
public record CheckReport(
    String historyPath,
    CheckOutcome outcome,
    RunLog runLog,
    @Nullable SkewBound skewBound,
    Set<String> reservedPaths) {
  public CheckReport(String historyPath, HistorySource history, CheckResult result, RunLog runLog) {
    this(
        historyPath,
        CheckOutcome.decideOutcome(result, runLog),
        runLog,
        SkewBound.summarizeMeasurements(history.getClockMeasurements()).orElse(null),
        Set.of());
  }

  public CheckReport withReservedPaths(Set<String> paths) {
    return new CheckReport(historyPath, outcome, runLog, skewBound, paths);
  }

  /** Returns the checker's result, with the outcome's verdict and reason. */
  public CheckResult result() {
    return outcome.result();
  }

  /** Returns valid, invalid, unknown, stuck-fault or unhealthy. */
  public String formatOutcome() {
    return Keywords.formatKeyword(outcome.kind());
  }

  public List<HealthCheck> listHealthChecks() {
    return outcome.run() == null ? List.of() : outcome.run().health();
  }

  /** Returns what a run tested, and its unplanned events, as texts, by their labels. */
  public Map<String, String> describeRun() {
    Map<String, String> facts = new LinkedHashMap<>();
    RunEvidence run = outcome.run();
    if (run != null) {
      facts.put("Duration", run.duration().formatSummary());
      facts.put("Workload", WorkloadRate.measureRate(this, run).formatSummary());
      facts.put("Coverage", run.coverage().formatSummary());
      facts.put("Final sweep", describeSweep());
      facts.put(
          "Health",
          run.health().isEmpty()
              ? "not checked"
              : Formats.joinNames(
                  run.health().stream()
                      .map(check -> check.name() + " " + check.status())
                      .toList()));
      facts.put("Clock-skew bound", skewBound == null ? "not measured" : skewBound.formatSummary());
      facts.putAll(UnplannedEvents.describeEvents(runLog));
    }
    return facts;
  }

  private String describeSweep() {
    List<ClusterSwept> sweeps = runLog.listSweeps();
    if (sweeps.isEmpty()) {
      return "not planned";
    }
    Map<Boolean, List<String>> nodesByIsRead =
        sweeps.stream()
            .flatMap(sweep -> sweep.nodes().stream())
            .collect(
                Collectors.partitioningBy(
                    node -> node.readKeyCount() > 0,
                    Collectors.mapping(ClusterSwept.NodeResult::node, Collectors.toList())));
    List<String> readNodes = nodesByIsRead.getOrDefault(true, List.of());
    List<String> unreadNodes = nodesByIsRead.getOrDefault(false, List.of());
    return (sweeps.stream().allMatch(sweep -> sweep.failure() == null) ? "" : "did not finish; ")
        + (readNodes.isEmpty() ? "read no node" : "read " + Formats.abbreviateList(readNodes))
        + (readNodes.isEmpty() || unreadNodes.isEmpty()
            ? ""
            : "; did not read " + Formats.abbreviateList(unreadNodes));
  }

  /** Returns a row for each cluster, or none unless the run has several. */
  public List<ClusterOutcome> listClusters() {
    return outcome.run() == null
            || runLog
                .findRunStart()
                .filter(start -> start.configuration().database().namesClusters())
                .isEmpty()
        ? List.of()
        : outcome.run().clusters();
  }

  /**
   * Returns the run-wide indexes of the clusters of {@code proof}, or none unless the run has
   * several.
   */
  public List<Integer> listClusterIndexes(Proof proof) {
    return ProofClusters.listClusterIndexes(runLog, Stream.of(proof));
  }

  /** Returns the explanation of {@code proof} in plain text, after a line with its cluster. */
  String explainProof(Proof proof) {
    List<Integer> clusterIndexes = listClusterIndexes(proof);
    return (clusterIndexes.isEmpty()
            ? ""
            : "In " + ClusterNames.describeClusters(clusterIndexes) + ":\n")
        + ProofExplainer.explainProof(proof).toPlainText();
  }

  public boolean isRun() {
    return runLog.findRunStart().isPresent();
  }

  /** Returns the proofs of the anomalies that the checked models forbid. */
  public List<ProofFile> listProofFiles() {
    return ProofFile.assignPaths(ProofFile.DIRECTORY, result().proofs(), reservedPaths);
  }

  /** Returns the proofs of the anomalies that only other models forbid. */
  public List<ProofFile> listPermittedProofFiles() {
    return ProofFile.assignPaths(
        ProofFile.PERMITTED_DIRECTORY, result().permittedProofs(), reservedPaths);
  }

  public List<ProofFile> listAllProofFiles() {
    return Stream.concat(listProofFiles().stream(), listPermittedProofFiles().stream()).toList();
  }

  /** Returns the first of the forbidden anomalies that have the fewest transactions. */
  public Optional<ProofFile> findShortestProof() {
    return listProofFiles().stream()
        .min(Comparator.comparingInt(file -> file.proof().transactions().size()));
  }
}
