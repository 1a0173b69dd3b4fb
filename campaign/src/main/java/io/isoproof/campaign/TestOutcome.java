package io.isoproof.campaign;

import io.isoproof.campaign.run.RunResult;
import io.isoproof.run.outcome.RunOutcome;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The outcome of one test in a campaign.
 *
 * @param missingRunCount the runs that the test needs, and that have no result
 */
record TestOutcome(
    TestIdentity identity, List<CampaignRun> runs, List<RunResult> results, int missingRunCount) {
  static TestOutcome summarizeTest(CampaignState campaign, int testIndex) {
    return new TestOutcome(
        campaign.tests().get(testIndex),
        campaign.listRuns(testIndex),
        campaign.listResults(testIndex),
        campaign.countMissingRuns(testIndex));
  }

  RunOutcome.Kind decideKind() {
    return RunOutcome.Kind.selectHighestPrecedence(
        Stream.concat(
            results.stream().map(RunResult::kind),
            missingRunCount > 0 ? Stream.of(RunOutcome.Kind.UNKNOWN) : Stream.empty()));
  }

  /** Returns the runs by outcome, followed by the anomalies, or else by the decisive reason. */
  String formatSummary() {
    Map<String, Long> runCountsByType = new TreeMap<>();
    results.forEach(
        result ->
            result
                .anomalies()
                .forEach(
                    anomaly -> runCountsByType.merge(anomaly.type().toString(), 1L, Long::sum)));
    String detail =
        runCountsByType.entrySet().stream()
            .map(entry -> entry.getKey() + " in " + entry.getValue())
            .collect(Collectors.joining(", "));
    if (detail.isEmpty()) {
      RunOutcome.Kind kind = decideKind();
      detail =
          results.stream()
              .filter(result -> !result.passes() && result.kind() == kind)
              .map(RunResult::reason)
              .findFirst()
              .orElse("");
    }
    return RunResult.formatKindCounts(results, missingRunCount)
        + (detail.isEmpty() ? "" : ": " + detail)
        + results.stream()
            .flatMap(result -> result.findHiddenWarning().stream())
            .findFirst()
            .map(warning -> " (" + warning + ")")
            .orElse("");
  }
}
