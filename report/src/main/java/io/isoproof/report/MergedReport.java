package io.isoproof.report;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.CheckStatistics;
import io.isoproof.checker.Verdict;
import io.isoproof.history.Gap;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ViolatedModels;
import io.isoproof.run.incident.Incident;
import io.isoproof.run.incident.KnownAnomalyResult;
import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.state.RunManifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The report of a run with cells, made from the results of the cells. Immutable. */
public final class MergedReport implements Report {
  private static final List<Verdict> VERDICT_PRECEDENCE =
      List.of(Verdict.INVALID, Verdict.UNKNOWN, Verdict.VALID);

  private final String historyPath;
  private final RunManifest manifest;
  private final List<CellResult> cells;
  private final RunDetails details;
  private final List<ProofFile> proofFiles;
  private final MergedOutcome outcome;
  private final List<CellScoped<Finding>> findings;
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
    details = new DetailsMerger(manifest, cells).mergeDetails();
    proofFiles =
        cells.stream()
            .flatMap(
                cell ->
                    cell.shortestProofs().stream()
                        .map(file -> new ProofFile(cell.resolvePath(file.path()), file.proof())))
            .sorted(Comparator.comparingInt(file -> file.proof().transactions().size()))
            .toList();
    long lostMachineCount = details.lostNodeMachineCount();
    long maxLostCount = manifest.configuration().resolveMaxLostCount(details.nodeMachineCount());
    outcome = MergedOutcome.decideOutcome(cells, lostMachineCount, maxLostCount);
    findings = MergedOutcome.mergeFindings(cells, lostMachineCount, maxLostCount);
    result = mergeCheckResults().withUnknownModels(_ -> lostMachineCount > maxLostCount);
  }

  private CheckResult mergeCheckResults() {
    List<ConsistencyModel> models =
        streamResults()
            .findFirst()
            .map(RunResults::consistencyModels)
            .orElse(manifest.configuration().consistencyModels());
    List<ConsistencyModel> violatedModels =
        streamResults()
            .flatMap(cell -> Stream.concat(cell.not().stream(), cell.alsoNot().stream()))
            .toList();
    Map<AnomalyType, List<Proof>> proofs = collectTypes(RunResults::anomalyTypes);
    listShortestProofs().forEach(file -> proofs.put(file.proof().type(), List.of(file.proof())));
    CheckResult merged =
        new CheckResult(
            outcome.kind() == Kind.INVALID
                    || streamResults().anyMatch(cell -> cell.verdict() == Verdict.INVALID)
                ? Verdict.INVALID
                : Verdict.VALID,
            outcome.reason(),
            models,
            proofs,
            collectTypes(RunResults::permittedAnomalyTypes),
            ViolatedModels.of(violatedModels::contains, models),
            mergeModelVerdicts(),
            cells.stream().flatMap(MergedReport::streamGaps).toList(),
            streamResults()
                .map(RunResults::statistics)
                .reduce(CheckStatistics.ZERO, CheckStatistics::addCounts));
    return outcome.kind() == Kind.UNKNOWN || outcome.kind() == Kind.BAD_INPUT
        ? merged.withUnknownVerdict(outcome.reason())
        : merged;
  }

  /** Returns the types in {@code field} of any cell, without proofs. */
  private Map<AnomalyType, List<Proof>> collectTypes(
      Function<RunResults, List<AnomalyType>> field) {
    Map<AnomalyType, List<Proof>> proofs = new EnumMap<>(AnomalyType.class);
    streamResults().map(field).flatMap(List::stream).forEach(type -> proofs.put(type, List.of()));
    return proofs;
  }

  /** A model is valid only if it is valid in every cell. */
  private Map<ConsistencyModel, Verdict> mergeModelVerdicts() {
    Map<ConsistencyModel, Verdict> verdicts = new LinkedHashMap<>();
    streamResults()
        .flatMap(cell -> cell.modelVerdicts().keySet().stream())
        .distinct()
        .forEach(
            model ->
                verdicts.put(
                    model,
                    cells.stream()
                        .map(
                            cell ->
                                cell.findResults()
                                    .map(results -> results.modelVerdicts().get(model))
                                    .orElse(Verdict.UNKNOWN))
                        .min(Comparator.comparingInt(VERDICT_PRECEDENCE::indexOf))
                        .orElseThrow()));
    return verdicts;
  }

  private static Stream<Gap> streamGaps(CellResult cell) {
    String name = cell.cell().name();
    return cell.findResults().map(RunResults::gaps).orElse(List.of()).stream()
        .map(
            gap ->
                new Gap(
                    name + " " + gap.location(),
                    gap.first(),
                    gap.last(),
                    name + ": " + gap.description()));
  }

  private Stream<RunResults> streamResults() {
    return cells.stream().flatMap(cell -> cell.findResults().stream());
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
  public Optional<RunDetails> findDetails() {
    return Optional.of(details);
  }

  @Override
  public Map<String, String> describeRun() {
    Map<String, String> facts = new LinkedHashMap<>();
    facts.put("Cells", describeCells());
    facts.putAll(details.describeFacts(describeSweep()));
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
                details.clusters().stream().mapToLong(ClusterRow::readNodeCount).sum(),
                details.clusters().stream().mapToLong(ClusterRow::nodeCount).sum())
        : "not planned";
  }

  @Override
  public List<ClusterRow> listClusters() {
    return details.clusters();
  }

  @Override
  public List<AnomalyTotal> listAnomalyTotals() {
    return AnomalyTotal.mergeTotals(
        streamResults().flatMap(cell -> cell.anomalyCounts().stream()),
        cells.stream().allMatch(CellResult::hasResults) && result.gaps().isEmpty());
  }

  @Override
  public List<CellScoped<Incident>> listIncidents() {
    return cells.stream()
        .flatMap(MergedReport::streamIncidents)
        .sorted(Comparator.comparing(CellScoped::value, Incident.ORDER))
        .toList();
  }

  private static Stream<CellScoped<Incident>> streamIncidents(CellResult cell) {
    return cell.findResults().map(RunResults::incidents).orElse(List.of()).stream()
        .map(CellScoped::value)
        .map(
            incident ->
                incident.withProofs(incident.proofs().stream().map(cell::resolvePath).toList()))
        .map(incident -> new CellScoped<>(cell.cell().name(), incident));
  }

  @Override
  public List<KnownAnomalyResult> listKnownAnomalies() {
    return KnownAnomalyResult.mergeResults(
        streamResults().flatMap(cell -> cell.knownAnomalies().stream()));
  }

  @Override
  public List<CellScoped<Finding>> listFindings() {
    return findings;
  }

  @Override
  public List<ProofFile> listAvailableProofs() {
    return Stream.concat(
            proofFiles.stream(),
            cells.stream()
                .flatMap(
                    cell ->
                        Stream.ofNullable(cell.leadingProof())
                            .map(
                                file ->
                                    new ProofFile(cell.resolvePath(file.path()), file.proof()))))
        .distinct()
        .toList();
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
    return details.clusters().stream()
        .filter(cluster -> cluster.proofs().contains(file.path()))
        .map(ClusterRow::name)
        .toList();
  }

  @Override
  public Map<String, String> computeProofDigests() {
    Map<String, String> digests = new LinkedHashMap<>();
    for (CellResult cell : cells) {
      cell.findResults()
          .map(RunResults::proofFiles)
          .orElse(Map.of())
          .forEach((path, digest) -> digests.put(cell.resolvePath(path), digest));
    }
    return digests;
  }
}
