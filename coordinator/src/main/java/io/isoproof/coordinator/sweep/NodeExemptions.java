package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.ExemptNodes;
import java.util.List;

/** Decides which of a cluster's nodes the sweep need not read. Owned by the event loop. */
final class NodeExemptions {
  private final RunContext context;
  private final Supervisors supervisors;
  private final int clusterIndex;
  private final List<SweptNode> nodes;
  private final Throttle unreadableQueryThrottle;
  private List<String> unreadableNames = List.of();

  NodeExemptions(
      RunContext context, Supervisors supervisors, int clusterIndex, List<SweptNode> nodes) {
    this.context = context;
    this.supervisors = supervisors;
    this.clusterIndex = clusterIndex;
    this.nodes = nodes;
    unreadableQueryThrottle = context.createThrottle(RunContext.RESTART_INTERVAL);
  }

  void exemptNodes() {
    if (unreadableQueryThrottle.tryAcquire()) {
      context
          .loop()
          .handleCompletion(
              context.database().findUnreadableNodes(clusterIndex),
              names -> unreadableNames = names,
              _ -> {});
    }
    ExemptNodes exemptNodes = supervisors.getExemptNodes();
    for (SweptNode node : nodes) {
      // The status STUCK lapses when the fault heals, so a lasting exemption replaces it.
      if (!node.isActive() && !hasStuckStatus(node)) {
        continue;
      }
      if (exemptNodes.isLost(node.name)) {
        node.deactivateAsLost();
      } else if (node.pollReadiness() && isUnreadable(node, exemptNodes)) {
        node.deactivate(Status.EXEMPT, "cannot be read by design");
      } else if (isStuck(node, exemptNodes)) {
        node.deactivate(Status.STUCK, "has a stuck fault");
      } else if (exemptNodes.isStuck(node.name)) {
        node.markReadUnderStuckFault();
      }
    }
  }

  /** Returns the nodes whose exemption has ended. */
  List<SweptNode> listReturnedNodes() {
    ExemptNodes exemptNodes = supervisors.getExemptNodes();
    return nodes.stream()
        .filter(
            node ->
                node.isImpairedByStuckFault()
                    ? !exemptNodes.isExempt(node.name)
                    : node.isExempted()
                        && !exemptNodes.isLost(node.name)
                        && !isStuck(node, exemptNodes))
        .filter(node -> hasStuckStatus(node) || !isUnreadable(node, exemptNodes))
        .toList();
  }

  /** Returns the readable nodes whose reads ended because they were lost. */
  List<String> listLostNodes() {
    return nodes.stream()
        .filter(node -> node.isLost() && !unreadableNames.contains(node.name))
        .map(node -> node.name)
        .toList();
  }

  private static boolean hasStuckStatus(SweptNode node) {
    return node.getLoggedStatus() == Status.STUCK;
  }

  /** False while no readable node is left, because a failover can make {@code node} one. */
  private boolean isUnreadable(SweptNode node, ExemptNodes exemptNodes) {
    return unreadableNames.contains(node.name)
        && nodes.stream()
            .anyMatch(
                other -> !exemptNodes.isLost(other.name) && !unreadableNames.contains(other.name));
  }

  /** False if every readable node is stuck or has timed out, because some node must be read. */
  private boolean isStuck(SweptNode node, ExemptNodes exemptNodes) {
    return exemptNodes.isStuck(node.name)
        && nodes.stream()
            .anyMatch(
                other ->
                    (other.isAwaited() || other.isExempted())
                        && !exemptNodes.isExempt(other.name)
                        && !isUnreadable(other, exemptNodes));
  }
}
