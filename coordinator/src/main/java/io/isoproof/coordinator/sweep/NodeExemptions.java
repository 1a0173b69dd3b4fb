package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.run.log.ClusterSwept.Status;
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
    for (SweptNode node : nodes.stream().filter(SweptNode::isActive).toList()) {
      if (isLost(node)) {
        node.deactivate(Status.EXEMPT, "is lost");
      } else if (node.pollReadiness() && isUnreadable(node)) {
        node.clearStatus();
        node.deactivate(Status.EXEMPT, "cannot be read by design");
      } else if (isStuck(node)) {
        node.deactivate(Status.STUCK, "has a stuck fault");
      }
    }
  }

  /** Returns the nodes whose exemption has ended. */
  List<SweptNode> listReturnedNodes() {
    return nodes.stream()
        .filter(node -> node.isExempted() && !isLost(node) && !isStuck(node) && !isUnreadable(node))
        .toList();
  }

  private boolean isLost(SweptNode node) {
    return supervisors.nodes().isNodeLost(node.name);
  }

  /** False while no readable node is left, because a failover can make {@code node} one. */
  private boolean isUnreadable(SweptNode node) {
    return unreadableNames.contains(node.name)
        && nodes.stream()
            .anyMatch(other -> !isLost(other) && !unreadableNames.contains(other.name));
  }

  /** False if every readable node is stuck, because the keys must still be read somewhere. */
  private boolean isStuck(SweptNode node) {
    return supervisors.faults().isNodeStuck(node.name)
        && nodes.stream()
            .anyMatch(
                other ->
                    !isLost(other)
                        && !isUnreadable(other)
                        && !supervisors.faults().isNodeStuck(other.name));
  }
}
