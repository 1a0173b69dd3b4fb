package io.isoproof.run.outcome;

import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.HealthCheck.Status;
import java.util.List;
import java.util.function.Predicate;

/** The health check {@code convergence}. It passes only if every node has. */
final class ConvergenceCheck {
  private static final String NAME = "convergence";

  private ConvergenceCheck() {}

  static HealthCheck evaluateCheck(RunLog log, Predicate<String> includedNodes) {
    List<NodeResult> nodes =
        log.listSweeps().stream().flatMap(sweep -> sweep.nodes().stream()).toList();
    if (nodes.isEmpty()) {
      return new HealthCheck(NAME, Status.SKIPPED, "the run had no final sweep");
    }
    HealthCheck.Evidence evidence = new HealthCheck.Evidence(includedNodes);
    nodes.forEach(
        node -> evidence.addNodeText(convertStatus(node), node.node(), " " + node.detail()));
    long passedCount = nodes.stream().filter(node -> convertStatus(node) == Status.PASSED).count();
    boolean readsAllKeys = log.findRunStart().orElseThrow().configuration().sweepAllNodes();
    return evidence.decideCheck(
        NAME,
        "%s keys were read on %d of %d nodes, and no append is missing there"
            .formatted(readsAllKeys ? "all" : "the recent", passedCount, nodes.size()));
  }

  private static Status convertStatus(NodeResult node) {
    return switch (node.status()) {
      case PASSED -> Status.PASSED;
      case FAILED -> Status.FAILED;
      case LAGGING, NOT_CHECKED, STUCK -> Status.NOT_CHECKED;
      case EXEMPT -> Status.PARTLY_CHECKED;
    };
  }
}
