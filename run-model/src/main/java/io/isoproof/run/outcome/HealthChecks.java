package io.isoproof.run.outcome;

import io.isoproof.run.config.HealthSection;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ControlRecord.LogsSearched;
import io.isoproof.run.log.ConvergenceSampled;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.TargetRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Evaluates the checks under {@code health} in a test file. */
final class HealthChecks {
  private static final int MAX_QUOTED_FAILURE_COUNT = 3;

  private HealthChecks() {}

  /** Returns the result of each check that {@code settings} enables. */
  static List<HealthCheck> evaluateChecks(
      HealthSection settings, RunLog log, List<ClusterCoverage> clusters) {
    List<HealthCheck> checks = new ArrayList<>();
    if (settings.nodeExits()) {
      checks.add(checkNodeExits(log));
    }
    if (settings.convergence()) {
      checks.add(checkConvergence(log));
    }
    if (settings.maxOutage() != null) {
      checks.add(checkOutage(clusters, settings.maxOutage()));
    }
    if (!settings.logPatterns().isEmpty()) {
      checks.add(checkLogs(log));
    }
    return checks;
  }

  private static HealthCheck checkNodeExits(RunLog log) {
    return createResult(
        "node-exits",
        log.getProcessExits().stream()
            .filter(exit -> exit.role() == TargetRole.DATABASE && !exit.normal())
            .map(exit -> exit.name() + " " + exit.reason())
            .toList(),
        "no node exited on its own");
  }

  private static HealthCheck checkConvergence(RunLog log) {
    String name = "convergence";
    ConvergenceSampled sample = log.findConvergence().orElse(null);
    if (sample == null) {
      return new HealthCheck(name, HealthCheck.Status.SKIPPED, "the run had no final sweep");
    }
    return createResult(
        name,
        sample.nodes().stream()
            .filter(node -> node.failure() != null)
            .map(node -> node.node() + " " + node.failure())
            .toList(),
        "no node lacks what the sweep read there");
  }

  private static HealthCheck checkOutage(List<ClusterCoverage> clusters, Duration limit) {
    ClusterCoverage worst =
        Collections.max(
            clusters,
            Comparator.comparingLong(cluster -> cluster.coverage().longestOutageMillis()));
    long outageMillis = worst.coverage().longestOutageMillis();
    String detail =
        "the longest outage took %s%s, and the limit is %s"
            .formatted(
                Quantities.formatMillis(outageMillis),
                clusters.size() == 1 ? "" : " in cluster " + worst.name(),
                Quantities.formatDuration(limit));
    return createResult(
        "max-outage", outageMillis > limit.toMillis() ? List.of(detail) : List.of(), detail);
  }

  private static HealthCheck checkLogs(RunLog log) {
    String name = "log-patterns";
    return log.findLogSearch()
        .map(
            search ->
                isUndecided(search)
                    ? new HealthCheck(
                        name, HealthCheck.Status.SKIPPED, formatFailures(search.errors()))
                    : createResult(
                        name,
                        search.failures(),
                        "no line matches in the logs of " + search.nodeCount() + " nodes"))
        .orElse(
            new HealthCheck(
                name, HealthCheck.Status.SKIPPED, "the run ended before the logs were searched"));
  }

  /** Returns why {@code log-patterns} is undecided: a search failed, and no other found a match. */
  static Optional<String> findLogSearchDoubt(RunLog log) {
    return log.findLogSearch()
        .filter(HealthChecks::isUndecided)
        .map(
            search ->
                "The health check log-patterns did not finish (%s)."
                    .formatted(formatFailures(search.errors())));
  }

  private static boolean isUndecided(LogsSearched search) {
    return search.failures().isEmpty() && !search.errors().isEmpty();
  }

  private static HealthCheck createResult(String name, List<String> failures, String passDetail) {
    if (failures.isEmpty()) {
      return new HealthCheck(name, HealthCheck.Status.PASSED, passDetail);
    }
    return new HealthCheck(name, HealthCheck.Status.FAILED, formatFailures(failures));
  }

  private static String formatFailures(List<String> failures) {
    int omittedCount = failures.size() - MAX_QUOTED_FAILURE_COUNT;
    return failures.stream()
        .limit(MAX_QUOTED_FAILURE_COUNT)
        .map(String::strip)
        .collect(
            Collectors.joining(
                "; ", "", omittedCount > 0 ? "; and " + omittedCount + " more" : ""));
  }
}
