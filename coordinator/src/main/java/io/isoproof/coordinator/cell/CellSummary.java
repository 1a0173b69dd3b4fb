package io.isoproof.coordinator.cell;

import io.isoproof.report.CellResult;
import io.isoproof.report.MergedReport;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.RunResults;
import io.isoproof.report.TextReport;
import io.isoproof.report.output.ReportDirectory;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Presents the cells of a run as one run. */
public final class CellSummary {
  private CellSummary() {}

  /**
   * Returns the status of the whole run.
   *
   * @param statusByCell the last status of each cell that has reported one, by the cell's name
   * @param unreachableCells the names of the cells whose last status may be outdated
   */
  public static RunStatus mergeStatuses(
      RunManifest manifest,
      Map<String, RunStatus> statusByCell,
      Set<String> unreachableCells,
      @Nullable RunOutcome outcome) {
    return new StatusMerger(manifest, statusByCell, unreachableCells).mergeStatuses(outcome);
  }

  /** Returns the outcome of the cells' subdirectories of {@code run}, and writes its report. */
  public static RunOutcome mergeOutcomes(RunFiles run) {
    MergedReport report;
    try {
      RunManifest manifest = run.readManifest();
      report =
          new MergedReport(
              run.directory().toString(),
              manifest,
              manifest.listCells().stream().map(cell -> CellResult.readResult(cell, run)).toList());
    } catch (IOException | IllegalArgumentException e) {
      return RunOutcome.createUnknown(
          "Cannot merge the results of the cells in %s: %s".formatted(run.directory(), e));
    }
    if (report.getKind() == RunOutcome.Kind.BAD_INPUT) {
      return new RunOutcome(report.getKind(), report.result().reason());
    }
    RunOutcome.Kind kind = report.getKind();
    String summary = TextReport.formatReport(report, run.directory());
    try {
      ReportDirectory.writeReport(report, run.directory());
    } catch (IOException e) {
      summary +=
          "The results are incomplete (%s). Each cell's are in its directory.\n".formatted(e);
      kind = kind.isPassing() ? RunOutcome.Kind.UNKNOWN : kind;
    }
    return new RunOutcome(kind, summary, listCompleteRecorders(run, report));
  }

  /**
   * Gives an ended {@code run} that lacked a cell's result the outcome in its results.json, which a
   * check of the fetched histories has written. {@code isoproof heal} can still finish that cell.
   */
  public static void adoptCheckedOutcome(RunFiles run) throws IOException {
    RunStatus status = run.readStatus().orElse(RunStatus.createIdle(run.readManifest(), null));
    RunOutcome earlier = status.outcome();
    RunOutcome checked = readCheckedOutcome(run);
    if (checked.kind() != RunOutcome.Kind.UNKNOWN
        && (earlier == null || earlier.needsHeal())
        && !run.isActive()) {
      run.writeStatus(CellDirectory.replaceOutcome(status, checked));
    }
  }

  /** Returns the outcome in the results.json of {@code run}, which need not have cells. */
  public static RunOutcome readCheckedOutcome(RunFiles run) throws IOException {
    RunResults results = ResultsJson.readResults(run.directory());
    return new RunOutcome(
        results.outcome(),
        "%1$s: %2$s\n  %3$s\nResults: %1$s\n"
            .formatted(
                run.directory(), Keywords.formatKeyword(results.outcome()), results.reason()));
  }

  /** Returns names such as {@code cell2/r1}, or none if a cell's history may still need a heal. */
  private static List<String> listCompleteRecorders(RunFiles run, MergedReport report) {
    List<String> names = new ArrayList<>();
    for (CellResult result : report.listCells()) {
      Cell cell = result.cell();
      RunOutcome outcome;
      try {
        outcome = run.resolveCell(cell).readOutcome().orElse(null);
      } catch (IOException _) {
        return List.of();
      }
      if (outcome == null || outcome.needsHeal() || !result.hasResults()) {
        return List.of();
      }
      outcome
          .completeRecorders()
          .forEach(recorder -> names.add(StatusMerger.qualifyName(cell.name(), recorder)));
    }
    return names;
  }
}
