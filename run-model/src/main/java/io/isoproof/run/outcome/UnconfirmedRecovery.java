package io.isoproof.run.outcome;

import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.RunLog;
import java.util.Optional;

/**
 * A heal that is confirmed in the final stop has no readiness check, so it does not show that its
 * target recovered. That rules out a pass, whichever health checks are enabled.
 */
final class UnconfirmedRecovery {
  /** A predicate whose subject is the node. */
  static final String REASON = " was not found ready between its fault and the final stop";

  private UnconfirmedRecovery() {}

  static Optional<Finding> findUnconfirmedNode(RunLog log) {
    return log.listUnrecoveredNodes().stream()
        .filter(node -> !log.getExemptNodes().isExempt(node) && !hasPassedSweep(log, node))
        .findFirst()
        .map(
            node -> FindingKind.UNRECOVERED_NODE.createFinding(node + REASON + ".").withNode(node));
  }

  private static boolean hasPassedSweep(RunLog log, String node) {
    return log.listSweeps().stream()
        .flatMap(sweep -> sweep.nodes().stream())
        .filter(result -> result.node().equals(node))
        .map(ClusterSwept.NodeResult::status)
        .anyMatch(
            status -> status == ClusterSwept.Status.PASSED || status == ClusterSwept.Status.EXEMPT);
  }
}
