package io.isoproof.report;

import io.isoproof.checker.CheckResult;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.explain.ProofExplainer;
import io.isoproof.run.config.KnownAnomaly;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.incident.KnownAnomalyResult;
import io.isoproof.run.incident.SuggestedDeclarations;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ClusterNames;
import io.isoproof.run.schedule.Keywords;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the output formats state about one history, or about all the cells of a run. */
public interface Report {
  /** Returns the run directory or file, as the user can pass it to a command. */
  String historyPath();

  RunOutcome.Kind getKind();

  /** Returns the checker's result, with the outcome's verdict and reason. */
  CheckResult result();

  /** Returns empty for a history that no run recorded. */
  Optional<RunDetails> findDetails();

  /** Returns what a run tested, and its unplanned events, as texts, by their labels. */
  Map<String, String> describeRun();

  /** Returns a row for each cluster, or none unless the run has several. */
  List<ClusterRow> listClusters();

  /** Returns the result of each cell, or none for a single history. */
  List<CellResult> listCells();

  /** Returns proofs of the anomalies that the checked models forbid, each type's shortest first. */
  List<ProofFile> listProofFiles();

  /** Returns the counts of the anomalies that the checked models forbid, the largest first. */
  List<AnomalyTotal> listAnomalyTotals();

  /** Returns every reason why the outcome is not valid, the deciding one first. */
  List<CellScoped<Finding>> listFindings();

  /** Returns the incidents in {@link Incident#ORDER}. */
  List<CellScoped<Incident>> listIncidents();

  /** Returns what each of the test's {@code known-anomalies} covered, in their order. */
  List<KnownAnomalyResult> listKnownAnomalies();

  /** Returns {@link #listProofFiles}, and in a run with cells, each cell's leading proof. */
  List<ProofFile> listAvailableProofs();

  /** Returns the names of the clusters of the proof, or none unless the run has several. */
  List<String> listClusterNames(ProofFile file);

  /** Returns the digest of every proof, by the path of its file. */
  Map<String, String> computeProofDigests();

  default Optional<String> findTestName() {
    return findDetails().map(details -> details.run().name());
  }

  /** Returns the run's label, database and replay command as texts, by their labels. */
  default Map<String, String> describeContext() {
    return findDetails().map(ContextFacts::describeContext).orElse(Map.of());
  }

  default List<FaultRecord> listFaults() {
    return findDetails().map(RunDetails::listFaults).orElse(List.of());
  }

  default List<HealthCheck> listHealthChecks() {
    return findDetails().map(RunDetails::health).orElse(List.of());
  }

  /** Returns valid, known-anomalies, invalid, unknown, stuck-fault or unhealthy. */
  default String formatOutcome() {
    return Keywords.formatKeyword(getKind());
  }

  default boolean hasCheckedAllModels() {
    return result()
        .modelVerdicts()
        .keySet()
        .containsAll(ConsistencyModel.listReportedModels(result().models()));
  }

  /** Returns the total of each forbidden type as a text, by its label. */
  default Map<String, String> describeAnomalyTotals() {
    Map<String, String> facts = new LinkedHashMap<>();
    for (AnomalyTotal total : listAnomalyTotals()) {
      // The search for proofs can stop at a more severe cycle, while counting goes on.
      boolean hasProof = result().proofs().containsKey(total.type());
      facts.put(
          "Total " + total.type(),
          total.formatSummary() + (hasProof ? "" : "; counted without a proof"));
    }
    return facts;
  }

  default List<KnownAnomalyRow> listKnownAnomalyRows() {
    List<AnomalyType> exactTypes =
        listAnomalyTotals().stream().filter(AnomalyTotal::exact).map(AnomalyTotal::type).toList();
    boolean namesClusters = !listClusters().isEmpty();
    return listKnownAnomalies().stream()
        .map(
            known ->
                new KnownAnomalyRow(
                    known, exactTypes.contains(known.declaration().type()), namesClusters))
        .toList();
  }

  /** Returns the YAML lines that would cover the incidents that are not known. */
  default List<String> listSuggestedDeclarations() {
    return SuggestedDeclarations.mergeSuggestions(
            CellScoped.unwrapValues(listIncidents()).stream()
                .filter(incident -> !incident.known())
                .flatMap(incident -> incident.declarations().stream())
                .distinct()
                .toList())
        .stream()
        .map(KnownAnomaly::formatYaml)
        .toList();
  }

  default boolean isRun() {
    return findTestName().isPresent();
  }

  default List<FaultRecord> listStuckFaults() {
    return listFaults().stream().filter(fault -> fault.state() == FaultState.STUCK).toList();
  }

  /** Returns the incidents with their numbers, which are the same in every format. */
  default List<IncidentRow> listIncidentRows() {
    boolean namesClusters = !listClusters().isEmpty();
    List<IncidentRow> rows = new ArrayList<>();
    listIncidents()
        .forEach(
            incident ->
                rows.add(
                    new IncidentRow(
                        rows.size() + 1,
                        incident.value(),
                        namesClusters,
                        findOriginMillis(incident.cell()))));
    return rows;
  }

  /** Each cell starts its workload by itself, and its schedule and plots count from then. */
  private @Nullable Long findOriginMillis(@Nullable String cellName) {
    return listCells().stream()
        .filter(cell -> cell.cell().name().equals(cellName))
        .findFirst()
        .map(CellResult::findDetails)
        .orElseGet(this::findDetails)
        .map(details -> details.run().workloadStartTimeMillis())
        .orElse(null);
  }

  /** Returns {@link #listAvailableProofs} in the order of their incidents, and then by length. */
  default List<ProofFile> listProofsByIncident() {
    Map<String, Integer> indexesByPath = new HashMap<>();
    listIncidents().stream()
        .flatMap(incident -> incident.value().proofs().stream())
        .forEach(path -> indexesByPath.put(path, indexesByPath.size()));
    return listAvailableProofs().stream()
        .sorted(
            Comparator.comparingInt(
                    (ProofFile file) -> indexesByPath.getOrDefault(file.path(), Integer.MAX_VALUE))
                .thenComparingInt(file -> file.proof().transactions().size()))
        .toList();
  }

  /** Returns the proof that every format shows first. */
  default Optional<ProofFile> findLeadingProof() {
    return listProofsByIncident().stream().findFirst();
  }

  /** Returns the shortest proof of each forbidden type. */
  default List<ProofFile> listShortestProofs() {
    return List.copyOf(
        listProofFiles().stream()
            .collect(
                Collectors.toMap(
                    file -> file.proof().type(),
                    file -> file,
                    (first, _) -> first,
                    LinkedHashMap::new))
            .values());
  }

  /** Returns the explanation of the proof in plain text, after its cluster and its shapes. */
  default String explainProof(ProofFile file) {
    List<String> clusters = listClusterNames(file);
    return (clusters.isEmpty() ? "" : "In " + ClusterNames.describeNames(clusters) + ":\n")
        + file.describeShapes().map(shapes -> shapes + "\n").orElse("")
        + ProofExplainer.explainProof(file.proof()).toPlainText();
  }
}
