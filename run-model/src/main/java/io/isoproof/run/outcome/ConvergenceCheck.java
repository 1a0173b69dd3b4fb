package io.isoproof.run.outcome;

import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunLog;
import java.util.List;
import java.util.function.Predicate;

/** The health check {@code convergence}. It passes only if every node has. */
final class ConvergenceCheck {
  private static final String NAME = "convergence";

  private ConvergenceCheck() {}

  static HealthCheck evaluateCheck(RunLog log, Predicate<String> includedNodes) {
    List<NodeResult> nodes =
        log.listSweeps().stream()
            .flatMap(sweep -> sweep.nodes().stream())
            .filter(node -> includedNodes.test(node.node()))
            .toList();
    if (nodes.isEmpty()) {
      return new HealthCheck(NAME, HealthCheck.Status.SKIPPED, "the run had no final sweep");
    }
    List<String> exemptions = describeNodes(nodes, Status.EXEMPT);
    return HealthCheck.createResult(
            NAME,
            describeNodes(nodes, Status.FAILED),
            describeNodes(nodes, Status.LAGGING, Status.NOT_CHECKED),
            "the recent keys were read on %d of %d nodes, and no append is missing there"
                .formatted(nodes.size() - exemptions.size(), nodes.size()))
        .withExemptions("", exemptions);
  }

  private static List<String> describeNodes(List<NodeResult> nodes, Status... statuses) {
    return nodes.stream()
        .filter(node -> List.of(statuses).contains(node.status()))
        .map(node -> node.node() + " " + node.detail())
        .toList();
  }
}
