package io.isoproof.run.outcome;

import io.isoproof.run.log.ConvergenceSampled;
import io.isoproof.run.log.RunLog;
import java.util.List;

/** The health check {@code convergence}. */
final class ConvergenceCheck {
  private static final String NAME = "convergence";

  private ConvergenceCheck() {}

  static HealthCheck evaluateCheck(RunLog log) {
    ConvergenceSampled sample = log.findConvergence().orElse(null);
    if (sample == null) {
      return new HealthCheck(NAME, HealthCheck.Status.SKIPPED, "the run had no final sweep");
    }
    return HealthCheck.createResult(
        NAME,
        sample.nodes().stream()
            .filter(node -> node.failure() != null)
            .map(node -> node.node() + " " + node.failure())
            .toList(),
        List.of(),
        "no node lacks what the sweep read there");
  }
}
