package io.isoproof.coordinator.sweep;

import static io.isoproof.run.config.Quantities.formatDuration;

import io.isoproof.proof.AnomalyType;
import io.isoproof.run.log.ClusterSwept.Status;
import java.util.List;
import java.util.OptionalLong;

/**
 * What the steps after {@link ReadStep} keep from one page of incomplete keys to the next. A
 * repeated sweep starts with a new one. Owned by the event loop.
 */
final class Rereads {
  final KeyListing listing;
  final boolean needsFinalProbe;

  /** Set until the first reread, whose appends have been missing since the end of READ. */
  OptionalLong readEndMillis;

  long recoveryDeadlineMillis = Long.MAX_VALUE;

  /**
   * Set while every node has timed out and none answers for a key. From this time on, only the keys
   * that a node has served before are reread.
   */
  long responseDeadlineMillis = Long.MAX_VALUE;

  /** When the effects of the last confirming append have had the time to settle. */
  long settledMillis = Long.MIN_VALUE;

  private final SweptCluster cluster;

  /** Requests the first page. */
  Rereads(SweptCluster cluster, boolean needsFinalProbe) {
    this.cluster = cluster;
    this.needsFinalProbe = needsFinalProbe;
    readEndMillis = OptionalLong.of(cluster.context.getClockMillis());
    listing = new KeyListing(cluster.plan, cluster.index);
  }

  /**
   * Returns whether a loss is confirmed, and the run can pass with it. The appends that every node
   * lacks then count as lost, and the nodes must still agree on the other pages.
   */
  boolean hasKnownLoss() {
    return cluster.evidence.lostKey != null
        && cluster.context.getConfiguration().knownAnomalies().stream()
            .anyMatch(declaration -> declaration.type() == AnomalyType.LOST_WRITE);
  }

  /** Ends {@code step} after the rereads of one page. */
  void finishPage(SweepStep step) {
    cluster.nodes.forEach(SweptNode::finishPage);
    continueListing(step);
  }

  /** Ends {@code step}, and goes on with the next page if there is one. */
  void continueListing(SweepStep step) {
    if (listing.requestNextPage(cluster.listActiveNodes().stream().allMatch(SweptNode::canPass))) {
      step.enterStep(new ListStep(cluster, this));
    } else if (needsFinalProbe && cluster.hasAwaitedNode()) {
      step.enterStep(new FinalProbeStep(cluster));
    } else {
      step.finishRereads();
    }
  }

  /** Judges any node, because one that is no longer read may have served an earlier read. */
  void recordLag(SweptNode node, IncompleteLists lists, boolean hasTimedOut) {
    List<Long> keys = lists.listLaggingKeys(node.index);
    node.recordLag(keys.isEmpty() ? null : describeLag(keys, false));
    if (hasTimedOut
        && !keys.isEmpty()
        && node.isActive()
        && !node.hasUnansweredRead()
        && lists.hasServedIncompleteList(node.index)) {
      node.setStatus(Status.FAILED, describeLag(keys, true));
    }
  }

  String describeLag(List<Long> keys, boolean hasTimedOut) {
    return "lacks committed appends of at least %d keys, such as key %d%s"
        .formatted(
            keys.size(),
            keys.getFirst(),
            hasTimedOut ? ", after " + formatDuration(cluster.timeouts.recovery()) : "");
  }
}
