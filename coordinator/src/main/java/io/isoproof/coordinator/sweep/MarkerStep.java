package io.isoproof.coordinator.sweep;

import static io.isoproof.run.config.Quantities.formatDuration;

import io.isoproof.run.log.ClusterSwept.Status;
import java.util.List;

/** Only under {@code isoproof heal}: reads the run's marker on every node. */
final class MarkerStep extends PassStep {
  MarkerStep(SweptCluster cluster) {
    super(cluster, SweepState.MARKER);
  }

  @Override
  void evaluatePass(long passStartMillis, boolean awaitsNode) {
    if (cluster.reads.isFinished()) {
      enterStep(new ProbeStep(cluster));
    } else if (passStartMillis - getStartMillis() >= cluster.timeouts.recovery().toMillis()) {
      handleMissingMarker(cluster.reads.listPendingNodes());
    }
  }

  /**
   * The data is this run's if most nodes have the marker. Half suffice if agents have verified the
   * nodes' directories. The others have diverged, and are not read in case their data is foreign.
   */
  private void handleMissingMarker(List<SweptNode> pendingNodes) {
    List<SweptNode> unmarkedNodes =
        pendingNodes.stream().filter(node -> !node.hasUnansweredRead()).toList();
    if (unmarkedNodes.isEmpty()) {
      return;
    }
    List<SweptNode> markedNodes =
        cluster.nodes.stream()
            .filter(node -> node.isAwaited() && !pendingNodes.contains(node))
            .toList();
    boolean managesNodes = cluster.context.getConfiguration().database().managesNodes();
    if (markedNodes.size() >= unmarkedNodes.size() + (managesNodes ? 0 : 1)) {
      String detail =
          "lacks the run's marker, which %s has, after %s"
              .formatted(markedNodes.getFirst().name, formatDuration(cluster.timeouts.recovery()));
      unmarkedNodes.forEach(node -> node.deactivate(Status.FAILED, detail));
      cluster.evidence.logEvidence();
    } else {
      finishSweep(
          unmarkedNodes.getFirst().name
              + " lacks the run's marker, so "
              + (markedNodes.isEmpty() ? "" : "it has stopped replicating or ")
              + "its data is not this run's");
    }
  }
}
