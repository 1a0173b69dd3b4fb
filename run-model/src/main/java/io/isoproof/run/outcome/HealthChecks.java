package io.isoproof.run.outcome;

import io.isoproof.run.config.HealthSection;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.RunLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Evaluates the checks under {@code health} in a test file. */
final class HealthChecks {
  private HealthChecks() {}

  /** Returns the result of each check that {@code settings} enables. */
  static List<HealthCheck> evaluateChecks(
      HealthSection settings, RunLog log, List<ClusterCoverage> clusters) {
    List<HealthCheck> checks = new ArrayList<>();
    if (settings.nodeExits()) {
      checks.add(NodeExitCheck.evaluateCheck(log));
    }
    if (settings.convergence()) {
      checks.add(ConvergenceCheck.evaluateCheck(log));
    }
    if (settings.maxOutage() != null) {
      checks.add(checkOutage(clusters, settings.maxOutage()));
    }
    if (!settings.logPatterns().isEmpty()) {
      checks.add(LogPatternCheck.evaluateCheck(log));
    }
    return checks;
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
    return HealthCheck.createResult(
        "max-outage",
        outageMillis > limit.toMillis() ? List.of(detail) : List.of(),
        List.of(),
        detail);
  }
}
