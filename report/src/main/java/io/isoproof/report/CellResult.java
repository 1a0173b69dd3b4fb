package io.isoproof.report;

import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.InvalidProofException;
import io.isoproof.proof.json.ProofJson;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.schedule.ClusterNames;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of one cell of a run.
 *
 * @param results null if the cell has no result. Then {@code kind} is not a verdict of valid
 * @param shortestProofs the shortest proof of each forbidden type, with its path in the cell
 * @param leadingProof see {@link Report#findLeadingProof}
 */
public record CellResult(
    Cell cell,
    RunOutcome.Kind kind,
    String reason,
    @Nullable RunResults results,
    List<ProofFile> shortestProofs,
    @Nullable ProofFile leadingProof) {
  /** Returns the result of a new check of the cell's history. */
  public static CellResult createFromReport(Cell cell, CheckReport report) {
    if (report
        .runLog()
        .findRunStart()
        .filter(start -> start.runId().equals(cell.runId()))
        .isEmpty()) {
      return createMissing(
          cell, report.historyPath() + " does not have the log of run " + cell.runId() + ".");
    }
    return new CellResult(
        cell,
        report.getKind(),
        report.result().reason(),
        RunResults.summarizeReport(report),
        report.listShortestProofs(),
        report.findLeadingProof().orElse(null));
  }

  /** Returns the result of a cell that has none, because of {@code reason}. */
  public static CellResult createMissing(Cell cell, String reason) {
    return createMissing(cell, RunOutcome.Kind.UNKNOWN, reason);
  }

  private static CellResult createMissing(Cell cell, RunOutcome.Kind kind, String reason) {
    return new CellResult(cell, kind, reason, null, List.of(), null);
  }

  /**
   * Reads the result that the cell's coordinator left in the cell's subdirectory of {@code run}.
   */
  public static CellResult readResult(Cell cell, RunFiles run) {
    RunFiles files = run.resolveCell(cell);
    try {
      Optional<RunStatus> status = files.readStatus();
      RunOutcome outcome =
          status
              .map(RunStatus::outcome)
              .orElseGet(() -> RunOutcome.createUnknown("It did not finish."));
      return readResult(
          cell,
          run,
          outcome.kind(),
          outcome.formatReason() + status.map(CellResult::describeLastStatus).orElse(""));
    } catch (IOException exception) {
      return readResult(
          cell, run, RunOutcome.Kind.UNKNOWN, "Its status is unreadable: " + exception + ".");
    }
  }

  /** Returns sentences about what only the status tells of a cell without results. */
  private static String describeLastStatus(RunStatus status) {
    List<String> faults =
        status.faults().stream().map(fault -> fault.specification().formatDescription()).toList();
    return (status.anomalyTypes().isEmpty()
            ? ""
            : " Its checker had found " + Formats.joinNames(status.anomalyTypes()) + ".")
        + (faults.isEmpty()
            ? ""
            : " Faults that may be stuck there: " + Formats.abbreviateList(faults) + ".");
  }

  /**
   * Returns the stored results, unless {@code kind} takes precedence over theirs. So no pass
   * outlives a later failure, and no proof is discarded.
   *
   * @param reason why the cell has {@code kind}
   */
  public static CellResult readResult(
      Cell cell, RunFiles run, RunOutcome.Kind kind, String reason) {
    Path directory = run.resolveCell(cell).directory();
    RunResults results =
        ResultsJson.findResults(directory)
            .filter(
                stored ->
                    stored.details() != null && stored.details().run().id().equals(cell.runId()))
            .orElse(null);
    if (results != null
        && kind != RunOutcome.Kind.BAD_INPUT
        && RunOutcome.Kind.selectHighestPrecedence(Stream.of(kind, results.outcome()))
            == results.outcome()) {
      return new CellResult(
          cell,
          results.outcome(),
          results.reason(),
          results,
          readShortestProofs(results, directory),
          results.incidents().stream()
              .flatMap(incident -> incident.value().proofs().stream())
              .limit(1)
              .filter(results.proofFiles()::containsKey)
              .flatMap(path -> readProof(directory, path).stream())
              .findFirst()
              .orElse(null));
    }
    return switch (kind) {
      case INVALID, UNKNOWN, BAD_INPUT -> createMissing(cell, kind, reason);
      case VALID, KNOWN_ANOMALIES, STUCK_FAULT, UNHEALTHY ->
          createMissing(
              cell,
              "It ended as %s, but %s is missing or damaged."
                  .formatted(
                      Keywords.formatKeyword(kind), directory.resolve(ResultsJson.FILE_NAME)));
    };
  }

  private static List<ProofFile> readShortestProofs(RunResults results, Path directory) {
    List<ProofFile> files = new ArrayList<>();
    for (AnomalyType type : results.anomalyTypes()) {
      String pattern = Pattern.quote(ProofFile.DIRECTORY + "/" + type) + "-\\d+\\.json";
      results.proofFiles().keySet().stream()
          .filter(path -> path.matches(pattern))
          .flatMap(path -> readProof(directory, path).stream())
          .findFirst()
          .ifPresent(files::add);
    }
    return files;
  }

  /** A proof that is damaged in the copy does not change the cell's outcome. */
  private static Optional<ProofFile> readProof(Path directory, String path) {
    try {
      return Optional.of(new ProofFile(path, ProofJson.readProof(directory.resolve(path))));
    } catch (IOException | InvalidProofException _) {
      return Optional.empty();
    }
  }

  public boolean hasResults() {
    return results != null;
  }

  Optional<RunResults> findResults() {
    return Optional.ofNullable(results);
  }

  Optional<RunDetails> findDetails() {
    return findResults().flatMap(RunResults::findDetails);
  }

  public String formatOutcome() {
    return Keywords.formatKeyword(kind);
  }

  /** Returns the path from the run's directory of the cell's file {@code path}. */
  public String resolvePath(String path) {
    return RunFiles.formatCellPath(cell.name()) + "/" + path;
  }

  List<String> listClusterNames() {
    return IntStream.range(0, cell.clusterCount())
        .mapToObj(index -> ClusterNames.formatName(cell.firstClusterIndex() + index))
        .toList();
  }

  /** Returns a phrase such as {@code clusters c11 to c20}. */
  public String describeClusters() {
    List<String> names = listClusterNames();
    return names.size() < 3
        ? ClusterNames.describeNames(names)
        : "clusters " + names.getFirst() + " to " + names.getLast();
  }
}
