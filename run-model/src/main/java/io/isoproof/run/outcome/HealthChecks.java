package io.isoproof.run.outcome;

import io.isoproof.run.config.HealthSection;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.RunLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Evaluates the checks under {@code health} in a test file.
 *
 * <p>An outage counts only the time in which a worker process of the cluster could run
 * transactions. That leaves out the time in which the process is dead, paused or unable to record,
 * so such a failure during an outage shortens it, and so does an overloaded worker machine. It also
 * leaves out the start of the driver or of the first client program, up to twice the shortest such
 * start of the run. Connecting counts, and so does the restart of a failed client program.
 */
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
      checks.add(checkOutage(coverage, settings.maxOutage()));
    }
    if (!settings.logPatterns().isEmpty()) {
      checks.add(LogPatternCheck.evaluateCheck(log, includedNodes));
    }
    return checks;
  }

  private static HealthCheck checkOutage(Coverage coverage, Duration limit) {
    boolean hasFailed = coverage.longestOutageMillis() > limit.toMillis();
    String detail =
        "the longest outage took %s, and the limit is %s"
            .formatted(
                hasFailed
                    ? Quantities.formatMillis(coverage.longestOutageMillis())
                    : coverage.formatLongestOutage(),
                Quantities.formatDuration(limit));
    return new HealthCheck(
        "max-outage", hasFailed ? HealthCheck.Status.FAILED : HealthCheck.Status.PASSED, detail);
  }
}
