package io.isoproof.run.outcome;

import io.isoproof.run.log.RunLog;

/** The health check {@code log-patterns}. */
final class LogPatternCheck {
  private static final String NAME = "log-patterns";

  private LogPatternCheck() {}

  static HealthCheck evaluateCheck(RunLog log) {
    return log.findLogSearch()
        .map(
            search ->
                HealthCheck.createResult(
                    NAME,
                    search.failures(),
                    search.errors(),
                    "no line matches in the logs of " + search.nodeCount() + " nodes"))
        .orElse(
            new HealthCheck(
                NAME,
                HealthCheck.Status.NOT_CHECKED,
                "the run ended before the logs were searched"));
  }
}
