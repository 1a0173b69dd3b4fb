package io.isoproof.report;

import io.isoproof.run.outcome.RunEvidence;

/**
 * Transactions a second, of every outcome.
 *
 * @param planned the test's {@code workload.rate}, or 0 for no limit
 */
public record WorkloadRate(long planned, long actual) {
  static WorkloadRate measureRate(CheckReport report, RunEvidence run) {
    long workloadMillis = run.duration().actualMillis();
    return new WorkloadRate(
        Math.round(report.runLog().findRunStart().orElseThrow().configuration().workload().rate()),
        workloadMillis == 0
            ? 0
            : Math.round(report.result().statistics().transactionCount() * 1e3 / workloadMillis));
  }

  String formatSummary() {
    return Formats.formatCount(actual)
        + " transactions a second, "
        + (planned == 0
            ? "without a rate limit"
            : "at a planned rate of " + Formats.formatCount(planned));
  }
}
