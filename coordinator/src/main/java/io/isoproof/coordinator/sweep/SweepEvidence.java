package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one cluster's sweep has seen, which it logs as {@link ClusterSwept}. Owned by the event
 * loop.
 */
final class SweepEvidence {
  boolean hasProbeCommitted;
  @Nullable Long lostKey;
  @Nullable Long revealedKey;

  private final RunContext context;
  private final int clusterIndex;
  private final String clusterName;
  private final List<SweptNode> nodes;
  private final NodeExemptions exemptions;
  private OptionalLong readStartMillis = OptionalLong.empty();
  private long keyCount;
  private List<Status> loggedStatuses;
  private BooleanSupplier isLogDurable = () -> true;

  SweepEvidence(
      RunContext context,
      int clusterIndex,
      String clusterName,
      List<SweptNode> nodes,
      NodeExemptions exemptions) {
    this.context = context;
    this.clusterIndex = clusterIndex;
    this.clusterName = clusterName;
    this.nodes = nodes;
    this.exemptions = exemptions;
    loggedStatuses = listStatuses();
  }

  void restoreEvidence(ClusterSwept logged) {
    for (int index = 0; index < logged.nodes().size(); index++) {
      NodeResult result = logged.nodes().get(index);
      if (result.status() == Status.FAILED) {
        nodes.get(index).setStatus(result.status(), result.detail());
      } else if (result.status() == Status.LAGGING) {
        nodes.get(index).recordLag(result.detail());
      }
    }
    hasProbeCommitted = logged.hasProbeCommitted();
    lostKey = logged.lostKey();
    revealedKey = logged.revealedKey();
    if (logged.failure() == null) {
      restoreExemptions(logged);
    }
  }

  private void restoreExemptions(ClusterSwept finished) {
    for (SweptNode node : nodes) {
      NodeResult result = finished.nodes().get(node.index);
      if (finished.lostNodes().contains(node.name)) {
        node.deactivateAsLost();
      } else if (result.status() == Status.STUCK) {
        node.deactivate(result.status(), result.detail());
      }
    }
  }

  /** Notes that the reads of {@code newKeyCount} keys start now. */
  void startReads(long newKeyCount) {
    keyCount = newKeyCount;
    readStartMillis = OptionalLong.of(context.getClockMillis());
    nodes.forEach(SweptNode::startReads);
  }

  long getKeyCount() {
    return keyCount;
  }

  /** Logs an unfinished result, so that a successor knows what it may no longer be able to see. */
  void logEvidence() {
    loggedStatuses = listStatuses();
    logResult("the run ended before the final sweep of " + clusterName + " did");
    isLogDurable = context.log().createDurabilityCondition();
  }

  void logChangedStatuses() {
    if (!loggedStatuses.equals(listStatuses())) {
      logEvidence();
    }
  }

  /** Returns whether a majority of the recorders has the last {@link #logEvidence}. */
  boolean isDurable() {
    return isLogDurable.getAsBoolean();
  }

  void logResult(@Nullable String failure) {
    long durationMillis =
        context.getClockMillis() - readStartMillis.orElse(context.getClockMillis());
    List<NodeResult> results = nodes.stream().map(node -> node.createResult(keyCount)).toList();
    context
        .log()
        .appendRecord(
            new ClusterSwept(
                context.getWallTimeMillis(),
                clusterIndex,
                durationMillis,
                keyCount,
                results,
                exemptions.listLostNodes(),
                hasProbeCommitted,
                lostKey,
                revealedKey,
                failure));
  }

  private List<Status> listStatuses() {
    return nodes.stream().map(SweptNode::getLoggedStatus).toList();
  }
}
