package io.isoproof.report;

import static io.isoproof.report.Formats.formatCount;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.CheckStatistics;
import io.isoproof.history.Gap;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.outcome.RunOutcome;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Formats the verdict, the first incidents and one proof for a terminal. One thread owns an
 * instance.
 */
public final class TextReport {
  private static final int MAX_LISTED_GAPS = 10;
  private static final int MAX_LISTED_INCIDENTS = 3;

  private final List<String> lines = new ArrayList<>();

  private TextReport() {}

  /** Returns the text, which names the files in {@code outputDirectory} unless that is null. */
  public static String formatReport(Report report, @Nullable Path outputDirectory) {
    TextReport text = new TextReport();
    text.addVerdict(report);
    text.addGaps(report.result().gaps());
    if (report.isRun()) {
      text.addFaults(report);
      report.describeRun().forEach((label, fact) -> text.lines.add("  " + label + ": " + fact));
      report.listHealthChecks().stream()
          .filter(check -> check.hasFailed() && !report.result().reason().contains(check.detail()))
          .forEach(check -> text.lines.add("  Failed " + check.name() + ": " + check.detail()));
      if (report.getKind() != RunOutcome.Kind.VALID) {
        report
            .describeContext()
            .forEach((label, fact) -> text.lines.add("  " + label + ": " + fact));
      }
    }
    text.addIncidents(report.listIncidentRows(), outputDirectory != null);
    text.addSuggestions(report.listSuggestedDeclarations());
    report.findLeadingProof().ifPresent(file -> text.addAnomaly(report, file, outputDirectory));
    if (outputDirectory != null) {
      if (ExplainHint.appliesTo(report) && outputDirectory.equals(Path.of(report.historyPath()))) {
        text.lines.add("Bug report: " + ExplainHint.formatCommand(report.historyPath()));
      }
      text.lines.add("Results: " + outputDirectory);
    }
    return Formats.replaceUnprintable(String.join("\n", text.lines)) + "\n";
  }

  private void addVerdict(Report report) {
    CheckResult result = report.result();
    CheckStatistics statistics = result.statistics();
    lines.add(report.historyPath() + ": " + report.formatOutcome());
    lines.add("  " + result.reason());
    report
        .describeAnomalyTotals()
        .forEach((label, total) -> lines.add("  " + label + ": " + total));
    report.listKnownAnomalyRows().forEach(row -> lines.add("  " + row.formatText()));
    if (!result.models().isEmpty()) {
      lines.add("  Models checked: " + Formats.joinNames(result.models()));
    }
    lines.add(
        "  Transactions: %s (%s ok, %s failed, %s indeterminate)"
            .formatted(
                formatCount(statistics.transactionCount()),
                formatCount(statistics.okCount()),
                formatCount(statistics.failCount()),
                formatCount(statistics.indeterminateCount())));
    if (!result.violatedModels().not().isEmpty()) {
      String label = result.proofs().isEmpty() ? "other models" : "models";
      lines.add(
          "  Weakest "
              + label
              + " violated: "
              + Formats.joinNames(result.violatedModels().not())
              + (report.hasCheckedAllModels()
                  ? ""
                  : " (only the models above were checked; --all-models can find weaker ones)"));
    }
  }

  private void addGaps(List<Gap> gaps) {
    gaps.stream().limit(MAX_LISTED_GAPS).forEach(gap -> lines.add("  Gap: " + gap.description()));
    if (gaps.size() > MAX_LISTED_GAPS) {
      lines.add("  The JSON output lists " + (gaps.size() - MAX_LISTED_GAPS) + " more gaps.");
    }
  }

  private void addFaults(Report report) {
    List<FaultRecord> faults = report.listFaults();
    List<FaultRecord> stuckFaults = report.listStuckFaults();
    lines.add(
        "  Faults: %d (%d healed, %d stuck, %d without effect)"
            .formatted(
                faults.size(),
                faults.size() - stuckFaults.size(),
                stuckFaults.size(),
                faults.stream().filter(fault -> !fault.effective()).count()));
    stuckFaults.forEach(fault -> lines.add("  " + Formats.describeStuckFault(fault)));
  }

  private void addIncidents(List<IncidentRow> rows, boolean hasProofFiles) {
    if (rows.isEmpty()) {
      return;
    }
    lines.add("");
    rows.stream()
        .limit(MAX_LISTED_INCIDENTS)
        .forEach(
            row -> lines.add(hasProofFiles ? row.formatText("  ") : row.formatWithoutProof("  ")));
    if (rows.size() > MAX_LISTED_INCIDENTS) {
      lines.add(
          "The report and the JSON output list all " + formatCount(rows.size()) + " incidents.");
    }
    if (rows.stream().limit(MAX_LISTED_INCIDENTS).anyMatch(row -> row.incident().fault() != null)) {
      lines.add(IncidentRow.CAVEAT);
    }
  }

  private void addSuggestions(List<String> declarations) {
    if (!declarations.isEmpty()) {
      lines.add("Once these are reported, the test file can declare them under known-anomalies:");
      declarations.forEach(declaration -> lines.add("  " + declaration));
    }
  }

  private void addAnomaly(Report report, ProofFile file, @Nullable Path outputDirectory) {
    lines.add("");
    report.listIncidentRows().stream()
        .filter(row -> row.incident().proofs().contains(file.path()))
        .forEach(row -> lines.add("From incident " + row.number() + ":"));
    lines.add(report.explainProof(file));
    if (outputDirectory != null) {
      lines.add("Verify: " + file.formatVerifyCommand(outputDirectory, report.historyPath()));
    }
  }
}
