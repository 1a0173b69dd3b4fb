package io.isoproof.cli;

import io.isoproof.checker.CheckOptions;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.HistorySource;
import io.isoproof.history.jepsen.JepsenOptions;
import io.isoproof.history.run.RunHistory;
import io.isoproof.report.CellResult;
import io.isoproof.report.MergedReport;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A run with cells, as an argument of a command that reads histories.
 *
 * @param directory the path as the user gave it
 */
record DividedRun(Path directory, RunManifest manifest) {
  /** Returns empty unless {@code path} is the directory of a run with cells. */
  static Optional<DividedRun> findRun(Path path) {
    RunFiles files = new RunFiles(path);
    if (!files.hasManifest() || RunHistory.isRunDirectory(path)) {
      return Optional.empty();
    }
    try {
      return Optional.of(new DividedRun(path, files.readManifest()))
          .filter(run -> !run.manifest.listCells().isEmpty());
    } catch (IOException exception) {
      throw FileErrors.createBadInput(path, exception);
    }
  }

  List<Path> listCellDirectories() {
    return manifest.listCells().stream().map(cell -> resolveCell(directory, cell)).toList();
  }

  /** Returns the error of a command that needs a single history. */
  BadInputException createAmbiguityError() {
    List<Path> cells = listCellDirectories();
    return new BadInputException(
        "%s has %d cells, each with a history of its own. Name one of %s to %s."
            .formatted(directory, cells.size(), cells.getFirst(), cells.getLast()));
  }

  /** Returns the directory of the cell that {@code file}, cells/NAME/proofs/FILE, belongs to. */
  Path findCellOfProof(Path file) {
    Path owner = file.toAbsolutePath().normalize().resolve("../..").normalize();
    return manifest.listCells().stream()
        .filter(cell -> owner.endsWith(RunFiles.formatCellPath(cell.name())))
        .findFirst()
        .map(cell -> resolveCell(directory, cell))
        .orElseThrow(this::createAmbiguityError);
  }

  void requireAnyHistory() {
    if (listCellDirectories().stream().noneMatch(RunHistory::isRunDirectory)) {
      throw new BadInputException(
          "no cell of %1$s has a recorded history there. Run 'isoproof fetch %1$s' first."
              .formatted(directory));
    }
  }

  /** Checks each cell in turn, publishes the report of the whole run and returns the exit code. */
  int checkCells(HistoryCheck check, JepsenOptions options, UnaryOperator<CheckOptions> overrides) {
    HistoryInput.rejectClockSkew(directory, options);
    requireAnyHistory();
    MergedReport report =
        new MergedReport(
            check.historyPath(),
            manifest,
            manifest.listCells().stream()
                .map(cell -> checkCell(cell, check.outputDirectory(), overrides))
                .toList());
    check.publishReport(report);
    return report.getKind().getExitCode();
  }

  private CellResult checkCell(
      Cell cell, @Nullable Path outputDirectory, UnaryOperator<CheckOptions> overrides) {
    Path cellDirectory = resolveCell(directory, cell);
    Path cellOutput = outputDirectory == null ? null : resolveCell(outputDirectory, cell);
    String reason =
        "%s has no recorded history. Run 'isoproof fetch %s'.".formatted(cellDirectory, directory);
    boolean replacesResults = outputDirectory != null && ReportDirectory.holdsRun(outputDirectory);
    Optional<String> shortfall =
        replacesResults ? FetchedCopy.findShortfall(cellDirectory) : Optional.empty();
    if (shortfall.isPresent()) {
      reason = shortfall.get();
    } else if (RunHistory.isRunDirectory(cellDirectory)) {
      HistoryCheck check =
          new HistoryCheck(
              cellDirectory.toString(),
              cellOutput,
              OutputFormat.TEXT,
              new PrintWriter(Writer.nullWriter()));
      try (HistorySource history = RunHistory.open(cellDirectory)) {
        return CellResult.createFromReport(cell, check.checkHistory(history, overrides));
      } catch (UncheckedIOException | HistoryFormatException exception) {
        reason = FileErrors.createBadInput(cellDirectory, exception).getMessage() + ".";
      }
    }
    if (outputDirectory != null && replacesResults) {
      return CellResult.readResult(
          cell, new RunFiles(outputDirectory), RunOutcome.Kind.UNKNOWN, reason);
    }
    if (cellOutput != null && Files.exists(cellOutput)) {
      OutputDirectories.markUnfinished(cellOutput);
    }
    return CellResult.createMissing(cell, reason);
  }

  private static Path resolveCell(Path parent, Cell cell) {
    return parent.resolve(RunFiles.formatCellPath(cell.name()));
  }
}
