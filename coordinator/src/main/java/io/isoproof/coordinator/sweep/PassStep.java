package io.isoproof.coordinator.sweep;

import io.isoproof.run.config.TestConfiguration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * A step that repeats passes over the {@link PendingReads}. A deadline has passed only for a pass
 * that began after it, so a slow pass never shortens the database's time to catch up.
 */
abstract sealed class PassStep extends SweepStep permits MarkerStep, ReadStep, ConvergeStep {
  private static final long MIN_PASS_DELAY_MILLIS = 250;

  /** Limits how fast the rereads of many keys grow the history. */
  private static final long READS_PER_DELAY_MILLISECOND = 10;

  private OptionalLong passStartMillis = OptionalLong.empty();
  private long nextPassMillis;

  PassStep(SweptCluster cluster, SweepState state) {
    super(cluster, state);
    nextPassMillis = getStartMillis();
  }

  /**
   * Decides how to go on after the pass that began at {@code passStartMillis}.
   *
   * @param awaitsNode whether a node with a pending read is silent, or lags and still has time
   */
  abstract void evaluatePass(long passStartMillis, boolean awaitsNode);

  void startPass() {
    cluster.reads.startPass(Set.of());
  }

  /** Updates the nodes after a pass, and ends the reads on those that have timed out in silence. */
  void updateNodes(long passStartMillis) {
    cluster.nodes.forEach(SweptNode::deactivateIfSilent);
  }

  /** Returns the times at which a pass must start without the usual delay. */
  LongStream streamDeadlines() {
    return LongStream.empty();
  }

  boolean isLagOverdue(SweptNode node, long passStartMillis) {
    return false;
  }

  @Override
  final Optional<String> findFailure() {
    TestConfiguration.Timeouts timeouts = cluster.timeouts;
    return findTimeout(
        timeouts.sweep().plus(timeouts.recovery()).plus(timeouts.resolveReread()),
        "did not finish the sweep's reads");
  }

  @Override
  final void pollStep() {
    long nowMillis = getNowMillis();
    cluster.nodes.stream()
        .filter(node -> node.hasUnansweredRead() || node.canCatchUp())
        .forEach(node -> node.sampleSilence(cluster.mayLackQuorum(node)));
    cluster.reads.cancelReadsOfLostNodes();
    cluster.reads.dispatchReservedRanges();
    if (cluster.tasks.hasTasks() || nowMillis < nextPassMillis) {
      return;
    }
    if (passStartMillis.isEmpty()) {
      passStartMillis = OptionalLong.of(nowMillis);
      startPass();
    } else {
      long startMillis = passStartMillis.getAsLong();
      passStartMillis = OptionalLong.empty();
      finishPass(startMillis, nowMillis);
    }
  }

  private void finishPass(long startMillis, long nowMillis) {
    for (SweptNode node : cluster.listActiveNodes()) {
      node.finishPass(startMillis, cluster.tasks, cluster.hasAnsweringPeer(node));
    }
    updateNodes(startMillis);
    cluster.evidence.logChangedStatuses();
    long delayMillis =
        MIN_PASS_DELAY_MILLIS + cluster.reads.countListedKeys() / READS_PER_DELAY_MILLISECOND;
    nextPassMillis =
        streamDeadlines()
            .filter(deadlineMillis -> deadlineMillis > startMillis)
            .reduce(nowMillis + delayMillis, Math::min);
    if (cluster.listActiveNodes().isEmpty()) {
      return;
    }
    // After the deadline, a node that lags has failed, unless its reads are routed to another.
    boolean awaitsNode =
        cluster.reads.listPendingNodes().stream()
            .anyMatch(
                node ->
                    node.hasUnansweredRead()
                        || (node.canCatchUp() && !isLagOverdue(node, startMillis)));
    if ((awaitsNode || awaitsAnyNode()) && cluster.hasLostMajority()) {
      finishSweep(
          cluster.name + " lost most of its machines, and the others do not answer completely");
    } else {
      evaluatePass(startMillis, awaitsNode);
    }
  }

  /** Older keys may be pending on no particular node. */
  private boolean awaitsAnyNode() {
    return !cluster.reads.isFinished()
        && cluster.nodes.stream()
            .filter(SweptNode::isAwaited)
            .allMatch(SweptNode::hasUnansweredRead);
  }
}
