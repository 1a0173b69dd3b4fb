package io.isoproof.report;

import static io.isoproof.report.ResultsJson.DECODER;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.CheckStatistics;
import io.isoproof.checker.Verdict;
import io.isoproof.history.Gap;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ViolatedModels;
import io.isoproof.proof.json.JsonDocuments;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.state.RunManifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The report of a run with cells, made from the results of the cells. Immutable. */
public final class MergedReport implements Report {
  private static final List<Verdict> VERDICT_PRECEDENCE =
      List.of(Verdict.INVALID, Verdict.UNKNOWN, Verdict.VALID);

  private final String historyPath;
  private final RunManifest manifest;
  private final List<CellResult> cells;
  private final ResultsMerger merger;
  private final ObjectNode runFields;
  private final List<FaultRecord> faults;
  private final List<ClusterRow> clusters;
  private final List<ProofFile> proofFiles;
  private final MergedOutcome outcome;
  private final CheckResult result;

  /**
   * Merges the results of a run.
   *
   * @param cells a result for each cell of {@code manifest}, in order
   */
  public MergedReport(String historyPath, RunManifest manifest, List<CellResult> cells) {
    if (cells.isEmpty()
        || !cells.stream().map(CellResult::cell).toList().equals(manifest.listCells())) {
      throw new IllegalArgumentException("cells must have a result for each cell of manifest");
    }
    this.historyPath = historyPath;
    this.manifest = manifest;
    this.cells = List.copyOf(cells);
    merger = new ResultsMerger(manifest, cells);
    runFields = merger.mergeRunFields();
    faults = decodeArray(runFields.path("faults"), FaultRecord.class);
    clusters = decodeArray(runFields.path("clusters"), ClusterRow.class);
    proofFiles =
        cells.stream()
            .flatMap(
                cell ->
                    cell.shortestProofs().stream()
                        .map(file -> new ProofFile(cell.resolvePath(file.path()), file.proof())))
            .sorted(Comparator.comparingInt(file -> file.proof().transactions().size()))
            .toList();
    long lostMachineCount = runFields.path(ResultsMerger.LOST_MACHINE_COUNT_FIELD).asLong();
    long maxLostCount =
        manifest
            .configuration()
            .resolveMaxLostCount(runFields.path(ResultsMerger.MACHINE_COUNT_FIELD).asLong());
    outcome = MergedOutcome.decideOutcome(cells, lostMachineCount, maxLostCount);
    result = mergeCheckResults().withUnknownModels(_ -> lostMachineCount > maxLostCount);
  }

  private CheckResult mergeCheckResults() {
    List<ConsistencyModel> models =
        merger
            .streamValues("consistency-models")
            .findFirst()
            .map(names -> decodeArray(names, ConsistencyModel.class))
            .orElse(manifest.configuration().consistencyModels());
    List<ConsistencyModel> violatedModels =
        Stream.of("not", "also-not")
            .flatMap(field -> streamElements(field, ConsistencyModel.class))
            .toList();
    Map<AnomalyType, List<Proof>> proofs = collectTypes("anomaly-types");
    listShortestProofs().forEach(file -> proofs.put(file.proof().type(), List.of(file.proof())));
    CheckResult merged =
        new CheckResult(
            outcome.kind() == Kind.INVALID ? Verdict.INVALID : Verdict.VALID,
            outcome.reason(),
            models,
            proofs,
            collectTypes("permitted-anomaly-types"),
            ViolatedModels.of(violatedModels::contains, models),
            mergeModelVerdicts(),
            cells.stream().flatMap(MergedReport::streamGaps).toList(),
            DECODER.convertValue(merger.sumCounts("statistics"), CheckStatistics.class));
    return outcome.kind() == Kind.UNKNOWN || outcome.kind() == Kind.BAD_INPUT
        ? merged.withUnknownVerdict(outcome.reason())
        : merged;
  }

  /** Returns the types in the arrays {@code field}, without proofs. */
  private Map<AnomalyType, List<Proof>> collectTypes(String field) {
    Map<AnomalyType, List<Proof>> proofs = new EnumMap<>(AnomalyType.class);
    streamElements(field, AnomalyType.class).forEach(type -> proofs.put(type, List.of()));
    return proofs;
  }

  /** A model is valid only if it is valid in every cell. */
  private Map<ConsistencyModel, Verdict> mergeModelVerdicts() {
    Map<ConsistencyModel, Verdict> verdicts = new LinkedHashMap<>();
    merger
        .streamValues("model-verdicts")
        .flatMap(JsonNode::propertyStream)
        .map(Map.Entry::getKey)
        .distinct()
        .forEach(
            model ->
                verdicts.put(
                    ConsistencyModel.parseName(model),
                    cells.stream()
                        .map(cell -> cell.results().path("model-verdicts").path(model))
                        .map(ResultsJson::decodeVerdict)
                        .min(Comparator.comparingInt(VERDICT_PRECEDENCE::indexOf))
                        .orElseThrow()));
    return verdicts;
  }

  private static Stream<Gap> streamGaps(CellResult cell) {
    String name = cell.cell().name();
    return decodeArray(cell.results().path("gaps"), Gap.class).stream()
        .map(
            gap ->
                new Gap(
                    name + " " + gap.location(),
                    gap.first(),
                    gap.last(),
                    name + ": " + gap.description()));
  }

  private <T> Stream<T> streamElements(String field, Class<T> type) {
    return merger.streamValues(field).flatMap(array -> decodeArray(array, type).stream());
  }

  private static <T> List<T> decodeArray(JsonNode array, Class<T> type) {
    return array.valueStream().map(element -> DECODER.convertValue(element, type)).toList();
  }

  @Override
  public String historyPath() {
    return historyPath;
  }

  @Override
  public Kind getKind() {
    return outcome.kind();
  }

  @Override
  public CheckResult result() {
    return result;
  }

  @Override
  public Optional<String> findTestName() {
    return Optional.of(manifest.configuration().name());
  }

  @Override
  public List<FaultRecord> listFaults() {
    return faults;
  }

  @Override
  public List<HealthCheck> listHealthChecks() {
    return decodeArray(runFields.path("health"), HealthCheck.class);
  }

  @Override
  public Map<String, String> describeRun() {
    Map<String, String> facts = new LinkedHashMap<>();
    facts.put("Cells", describeCells());
    if (cells.stream().anyMatch(CellResult::hasResults)) {
      facts.putAll(
          DECODER
              .convertValue(runFields, RunFacts.class)
              .describeFacts(describeSweep(), getUnplannedEvents()));
      if (runFields.hasNonNull("clock-skew-bound")) {
        facts.merge(RunFacts.CLOCK_SKEW_LABEL, ", each the highest of any cell", String::concat);
      }
    }
    return facts;
  }

  private String describeCells() {
    Map<String, List<String>> namesByState = new LinkedHashMap<>();
    cells.forEach(
        cell ->
            namesByState
                .computeIfAbsent(
                    cell.hasResults() ? cell.formatOutcome() : "without a result",
                    _ -> new ArrayList<>())
                .add(cell.cell().name()));
    return String.join(
        "; ",
        namesByState.entrySet().stream()
            .map(entry -> Formats.abbreviateList(entry.getValue()) + " " + entry.getKey())
            .toList());
  }

  private String describeSweep() {
    return manifest.configuration().durability()
        ? "read %d of %d nodes"
            .formatted(
                clusters.stream().mapToLong(ClusterRow::readNodeCount).sum(),
                clusters.stream().mapToLong(ClusterRow::nodeCount).sum())
        : "not planned";
  }

  @Override
  public UnplannedEvents getUnplannedEvents() {
    return DECODER.convertValue(runFields, UnplannedEvents.class);
  }

  @Override
  public List<ClusterRow> listClusters() {
    return clusters;
  }

  @Override
  public List<CellResult> listCells() {
    return cells;
  }

  /** Returns each cell's shortest proof of each type. The cells' own reports have the others. */
  @Override
  public List<ProofFile> listProofFiles() {
    return proofFiles;
  }

  @Override
  public List<String> listClusterNames(ProofFile file) {
    return clusters.stream()
        .filter(cluster -> cluster.proofs().contains(file.path()))
        .map(ClusterRow::name)
        .toList();
  }

  @Override
  public JsonDocuments.Content createJson() {
    return ResultsJson.addProofs(ResultsJson.encodeCheckResult(this).setAll(runFields), this);
  }
}
