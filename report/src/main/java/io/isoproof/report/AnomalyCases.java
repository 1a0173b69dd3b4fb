package io.isoproof.report;

import io.isoproof.checker.Verdict;
import io.isoproof.report.JunitXml.Status;
import io.isoproof.report.JunitXml.TestCase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Creates a JUnit case for each anomaly type in each cluster that has it. */
final class AnomalyCases {
  private static final int MAX_LISTED_INCIDENTS = 10;

  private AnomalyCases() {}

  /** Returns the cases in the order of their first incidents. */
  static List<TestCase> createCases(Report report) {
    Map<List<?>, AnomalyTotal> totals = new HashMap<>();
    for (AnomalyTotal total : report.listAnomalyTotals()) {
      total
          .splitByCluster()
          .forEach((cluster, part) -> totals.put(List.of(total.type(), cluster), part));
    }
    Map<List<?>, List<IncidentRow>> rowsByCase = new LinkedHashMap<>();
    for (IncidentRow row : report.listIncidentRows()) {
      String cluster = Objects.requireNonNullElse(row.incident().cluster(), "");
      row.incident()
          .anomalies()
          .forEach(
              anomalies ->
                  rowsByCase
                      .computeIfAbsent(List.of(anomalies.type(), cluster), _ -> new ArrayList<>())
                      .add(row));
    }
    Map<String, ProofFile> filesByPath = new HashMap<>();
    report.listAvailableProofs().forEach(file -> filesByPath.put(file.path(), file));
    List<TestCase> cases = new ArrayList<>();
    rowsByCase.forEach(
        (key, rows) ->
            cases.add(
                createCase(report, Objects.requireNonNull(totals.get(key)), rows, filesByPath)));
    return cases;
  }

  /** Returns the status of an anomaly that is not known. */
  static Status decideFailure(Report report) {
    return report.result().verdict() == Verdict.INVALID ? Status.FAILURE : Status.ERROR;
  }

  /** The known ones of {@code rows} are last. */
  private static TestCase createCase(
      Report report,
      AnomalyTotal total,
      List<IncidentRow> rows,
      Map<String, ProofFile> filesByPath) {
    List<String> lines = new ArrayList<>();
    rows.stream().limit(MAX_LISTED_INCIDENTS).forEach(row -> lines.add(row.formatText("  ")));
    if (rows.size() > MAX_LISTED_INCIDENTS) {
      lines.add(
          "results.json has all " + Formats.formatCount(rows.size()) + " incidents of this type.");
    }
    if (rows.stream().anyMatch(row -> row.incident().fault() != null)) {
      lines.add(IncidentRow.CAVEAT);
    }
    rows.stream()
        .flatMap(row -> row.incident().proofs().stream())
        .flatMap(path -> Stream.ofNullable(filesByPath.get(path)))
        .filter(file -> file.proof().type() == total.type())
        .findFirst()
        .ifPresent(file -> lines.add("\n" + file.path() + ":\n" + report.explainProof(file)));
    IncidentRow first = rows.getFirst();
    return new TestCase(
        "no " + total.type() + (first.namesClusters() ? " in " + first.incident().cluster() : ""),
        first.incident().known() ? Status.SKIPPED : decideFailure(report),
        (first.incident().known() ? "known: " : "") + total.formatSummary(),
        String.join("\n", lines));
  }
}
