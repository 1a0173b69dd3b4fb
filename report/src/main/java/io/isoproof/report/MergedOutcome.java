package io.isoproof.report;

import io.isoproof.run.outcome.Finding;
import io.isoproof.run.outcome.FindingKind;
import io.isoproof.run.outcome.RunOutcome.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The outcome of a run with cells.
 *
 * @param reason whole sentences, the first of which is the cause
 */
record MergedOutcome(Kind kind, String reason) {
  private static final int MAX_DESCRIBED_CELL_COUNT = 3;

  /**
   * Returns the outcome with the lowest nonzero exit code. A cell that refused the test has no
   * result, so that is bad input only if no cell has one.
   *
   * @param lostMachineCount the lost node machines of all cells
   * @param maxLostCount {@code fleet.max-lost} for the node machines of all cells
   */
  static MergedOutcome decideOutcome(
      List<CellResult> cells, long lostMachineCount, long maxLostCount) {
    List<MergedOutcome> findings = new ArrayList<>();
    findExcessLoss(lostMachineCount, maxLostCount)
        .ifPresent(loss -> findings.add(new MergedOutcome(loss.getOutcome(), loss.text())));
    List<CellResult> missingCells = cells.stream().filter(cell -> !cell.hasResults()).toList();
    describeCells(missingCells, "has no result", "have no result").forEach(findings::add);
    describeCells(
            cells.stream().filter(cell -> cell.hasResults() && !cell.kind().isPassing()).toList(),
            "does not pass",
            "do not pass")
        .forEach(findings::add);
    if (findings.isEmpty()) {
      List<String> names =
          cells.stream()
              .filter(cell -> cell.kind() == Kind.KNOWN_ANOMALIES)
              .map(cell -> cell.cell().name())
              .toList();
      return new MergedOutcome(
          names.isEmpty() ? Kind.VALID : Kind.KNOWN_ANOMALIES,
          "All %d cells pass%s."
              .formatted(
                  cells.size(),
                  names.isEmpty()
                      ? ""
                      : ", with known anomalies in " + Formats.abbreviateList(names)));
    }
    Kind kind = Kind.selectHighestPrecedence(findings.stream().map(MergedOutcome::kind));
    if (kind == Kind.UNKNOWN && missingCells.size() == cells.size()) {
      for (CellResult cell : cells) {
        if (cell.kind() == Kind.BAD_INPUT) {
          return new MergedOutcome(Kind.BAD_INPUT, cell.cell().name() + ": " + cell.reason());
        }
      }
    }
    findings.sort(Comparator.comparingInt(finding -> finding.kind.getExitCode()));
    return new MergedOutcome(
        kind, String.join(" ", findings.stream().map(MergedOutcome::reason).toList()));
  }

  /** Returns the findings of the whole run and of each cell, the deciding one first. */
  static List<CellScoped<Finding>> mergeFindings(
      List<CellResult> cells, long lostMachineCount, long maxLostCount) {
    List<CellScoped<Finding>> findings =
        new ArrayList<>(
            CellScoped.wrapValues(
                findExcessLoss(lostMachineCount, maxLostCount).stream().toList()));
    for (CellResult cell : cells) {
      FindingKind missingKind =
          cell.kind() == Kind.INVALID ? FindingKind.ANOMALY : FindingKind.MISSING_RESULT;
      cell.findResults()
          .map(results -> CellScoped.unwrapValues(results.findings()))
          .orElseGet(() -> List.of(missingKind.createFinding(describeCell(cell).reason())))
          .forEach(finding -> findings.add(new CellScoped<>(cell.cell().name(), finding)));
    }
    findings.sort(Comparator.comparing(CellScoped::value, Finding.PRECEDENCE));
    return List.copyOf(findings);
  }

  private static Optional<Finding> findExcessLoss(long lostMachineCount, long maxLostCount) {
    return lostMachineCount <= maxLostCount
        ? Optional.empty()
        : Optional.of(
            FindingKind.LOST_MACHINES.createFinding(
                "%d node machines are lost in all cells together, and fleet.max-lost is %d."
                    .formatted(lostMachineCount, maxLostCount)));
  }

  /** Returns the reasons of the first few of {@code cells}, and names all the others. */
  private static Stream<MergedOutcome> describeCells(
      List<CellResult> cells, String singularPredicate, String pluralPredicate) {
    List<CellResult> sorted =
        cells.stream()
            .sorted(Comparator.comparingInt(cell -> decideKind(cell).getExitCode()))
            .toList();
    Stream<MergedOutcome> described =
        sorted.stream().limit(MAX_DESCRIBED_CELL_COUNT).map(MergedOutcome::describeCell);
    List<CellResult> others = sorted.stream().skip(MAX_DESCRIBED_CELL_COUNT).toList();
    if (others.isEmpty()) {
      return described;
    }
    String names = Formats.joinNames(others.stream().map(cell -> cell.cell().name()).toList());
    String predicate = others.size() == 1 ? singularPredicate : pluralPredicate;
    return Stream.concat(
        described,
        Stream.of(
            new MergedOutcome(decideKind(others.getFirst()), names + " also " + predicate + ".")));
  }

  private static MergedOutcome describeCell(CellResult cell) {
    String name = cell.cell().name();
    return new MergedOutcome(
        decideKind(cell),
        cell.hasResults()
            ? name + ": " + cell.reason()
            : "%s (%s, on %s) has no result. %s"
                .formatted(
                    name,
                    cell.describeClusters(),
                    Formats.abbreviateList(cell.cell().agents()),
                    cell.reason()));
  }

  private static Kind decideKind(CellResult cell) {
    return cell.hasResults() || cell.kind() == Kind.INVALID ? cell.kind() : Kind.UNKNOWN;
  }
}
