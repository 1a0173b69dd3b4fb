package io.isoproof.run.outcome;

import io.isoproof.run.config.HealthSection;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.RunLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Evaluates the checks under {@code health} in a test file. */
final class HealthChecks {
  private HealthChecks() {}

  /**
   * Returns the result of each check that {@code settings} enables, for the failures of the {@code
   * includedNodes}.
   */
  static List<HealthCheck> evaluateChecks(
      HealthSection settings, RunLog log, Predicate<String> includedNodes, Coverage coverage) {
    List<HealthCheck> checks = new ArrayList<>();
    if (settings.nodeExits()) {
      checks.add(NodeExitCheck.evaluateCheck(log, includedNodes));
    }
    if (settings.convergence()) {
      checks.add(ConvergenceCheck.evaluateCheck(log, includedNodes));
    }
    if (settings.maxOutage() != null) {
      checks.add(checkOutage(coverage.longestOutageMillis(), settings.maxOutage()));
    }
    if (!settings.logPatterns().isEmpty()) {
      checks.add(LogPatternCheck.evaluateCheck(log, includedNodes));
    }
    return checks;
  }

  private static HealthCheck checkOutage(long outageMillis, Duration limit) {
    String detail =
        "the longest outage took %s, and the limit is %s"
            .formatted(Quantities.formatMillis(outageMillis), Quantities.formatDuration(limit));
    return new HealthCheck(
        "max-outage",
        outageMillis > limit.toMillis() ? HealthCheck.Status.FAILED : HealthCheck.Status.PASSED,
        detail);
  }
}
