package io.isoproof.report;

import io.isoproof.checker.CheckResult;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.incident.Incidents;
import io.isoproof.run.incident.KnownAnomalyResult;
import io.isoproof.run.incident.WorkloadPeriod;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.ProofClusters;
import io.isoproof.run.outcome.ProofShapes;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ClusterNames;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    WorkloadPeriod period,
    Incidents incidents,
    Set<String> reservedPaths)
    implements Report {
  public CheckReport(String historyPath, HistorySource history, CheckResult result, RunLog runLog) {
    this(historyPath, history, result, runLog, WorkloadPeriod.measurePeriod(runLog, history));
  }

  private CheckReport(
      String historyPath,
      HistorySource history,
      CheckResult result,
      RunLog runLog,
      WorkloadPeriod period) {
    this(
        historyPath,
        CheckOutcome.decideOutcome(result, runLog),
        runLog,
        SkewBound.summarizeMeasurements(history, result).orElse(null),
        period,
        new Incidents(result, runLog, period),
        Set.of());
  }

  public CheckReport withReservedPaths(Set<String> paths) {
    return new CheckReport(historyPath, outcome, runLog, skewBound, period, incidents, paths);
  }

  @Override
  public RunOutcome.Kind getKind() {
    return outcome.kind();
  }

  @Override
  public CheckResult result() {
    return outcome.result();
  }

  @Override
  public Optional<RunDetails> findDetails() {
    return Optional.ofNullable(outcome.run()).map(run -> RunDetails.collectDetails(this, run));
  }

  @Override
  public Map<String, String> describeRun() {
    return findDetails().map(details -> details.describeFacts(describeSweep())).orElse(Map.of());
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

  @Override
  public List<ClusterRow> listClusters() {
    return runLog
        .findRunStart()
        .filter(start -> start.configuration().database().namesClusters())
        .flatMap(_ -> findDetails())
        .map(RunDetails::clusters)
        .orElse(List.of());
  }

  /**
   * Returns the run-wide indexes of the clusters of {@code proof}, or none unless the run has
   * several.
   */
  public List<Integer> listClusterIndexes(Proof proof) {
    return ProofClusters.listClusterIndexes(runLog, Stream.of(proof));
  }

  @Override
  public List<String> listClusterNames(ProofFile file) {
    return listClusterIndexes(file.proof()).stream().map(ClusterNames::formatName).toList();
  }

  @Override
  public List<AnomalyTotal> listAnomalyTotals() {
    return AnomalyTotal.sumCounts(
        result().anomalyCounts(),
        index ->
            runLog
                .findRunStart()
                .map(start -> start.configuration().database().formatClusterName(index))
                .orElse(null));
  }

  @Override
  public List<CellScoped<Incident>> listIncidents() {
    Iterator<ProofFile> files = listProofFiles().iterator();
    IdentityHashMap<Proof, String> pathsByProof = new IdentityHashMap<>();
    result().proofs().values().stream()
        .flatMap(List::stream)
        .forEach(proof -> pathsByProof.put(proof, files.next().path()));
    return CellScoped.wrapValues(
        incidents.listIncidents(proof -> Objects.requireNonNull(pathsByProof.get(proof))));
  }

  @Override
  public List<KnownAnomalyResult> listKnownAnomalies() {
    return incidents.getKnownAnomalies();
  }

  @Override
  public List<CellScoped<Finding>> listFindings() {
    return CellScoped.wrapValues(outcome.findings());
  }

  @Override
  public List<ProofFile> listAvailableProofs() {
    return listProofFiles();
  }

  @Override
  public List<CellResult> listCells() {
    return List.of();
  }

  @Override
  public Map<String, String> computeProofDigests() {
    Map<String, String> digests = new LinkedHashMap<>();
    listAllProofFiles().forEach(file -> digests.put(file.path(), file.computeDigest()));
    return digests;
  }

  @Override
  public List<ProofFile> listProofFiles() {
    return ProofFile.assignPaths(ProofFile.DIRECTORY, addShapes(result().proofs()), reservedPaths);
  }

  /** Returns the proofs of the anomalies that only other models forbid. */
  public List<ProofFile> listPermittedProofFiles() {
    return ProofFile.assignPaths(
        ProofFile.PERMITTED_DIRECTORY, addShapes(result().permittedProofs()), reservedPaths);
  }

  private Map<AnomalyType, List<Proof>> addShapes(Map<AnomalyType, List<Proof>> proofsByType) {
    Map<AnomalyType, List<Proof>> result = new LinkedHashMap<>(proofsByType);
    runLog
        .findRunStart()
        .ifPresent(
            start ->
                result.replaceAll(
                    (_, proofs) ->
                        proofs.stream()
                            .map(proof -> ProofShapes.addShapes(proof, start.configuration()))
                            .toList()));
    return result;
  }

  public List<ProofFile> listAllProofFiles() {
    return Stream.concat(listProofFiles().stream(), listPermittedProofFiles().stream()).toList();
  }
}
