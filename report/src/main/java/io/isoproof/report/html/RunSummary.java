package io.isoproof.report.html;

import io.isoproof.checker.Verdict;
import io.isoproof.proof.AnomalyType;
import io.isoproof.report.RunDetails;
import io.isoproof.report.RunResults;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.schedule.Keywords;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One row of the index of runs.
 *
 * @param directoryName the run's path from the page
 * @param verdict the run's outcome, or unfinished if the run has no readable results.json
 */
public record RunSummary(
    String directoryName,
    String testName,
    String title,
    long startMillis,
    String verdict,
    long transactionCount,
    List<String> anomalyTypes,
    long stuckFaultCount,
    boolean deleted) {
  public static final String UNFINISHED = "unfinished";

  static RunSummary summarizeResults(
      String directoryName, RunResults results, long defaultStartMillis) {
    Optional<RunDetails> details = results.findDetails();
    return new RunSummary(
        directoryName,
        details.map(value -> value.run().name()).orElse(""),
        details.map(value -> value.run().formatTitle()).orElse(""),
        details.map(value -> value.run().startTimeMillis()).orElse(defaultStartMillis),
        Keywords.formatKeyword(
            results.verdict() == Verdict.UNKNOWN ? results.verdict() : results.outcome()),
        results.statistics().transactionCount(),
        results.anomalyTypes().stream().map(AnomalyType::toString).toList(),
        details.map(RunDetails::listFaults).orElse(List.of()).stream()
            .filter(fault -> fault.state() == FaultState.STUCK)
            .count(),
        false);
  }

  static RunSummary createUnfinished(String directoryName, long startMillis) {
    return new RunSummary(directoryName, "", "", startMillis, UNFINISHED, 0, List.of(), 0, false);
  }

  /** Returns whether the absence of an anomaly type from this run is evidence. */
  boolean hasVerdict() {
    return !verdict.equals(UNFINISHED) && !verdict.equals(Keywords.formatKeyword(Verdict.UNKNOWN));
  }

  /**
   * Returns the relative URL of the run's report, or of its directory if it is unfinished. A
   * deleted run has none.
   */
  public @Nullable String formatLink() {
    String directory =
        URLEncoder.encode(directoryName, StandardCharsets.UTF_8)
            .replace("+", "%20")
            .replace("%2F", "/");
    return deleted
        ? null
        : directory + "/" + (verdict.equals(UNFINISHED) ? "" : HtmlReport.FILE_NAME);
  }
}
