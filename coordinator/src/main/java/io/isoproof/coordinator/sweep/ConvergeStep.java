package io.isoproof.coordinator.sweep;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/** Rereads the keys of one page on every node, until they are complete or have had their time. */
final class ConvergeStep extends PassStep {
  private final Rereads rereads;
  private final IncompleteLists lists;

  /** The fewest appends that every node has lacked so far. */
  private long missingCount = Long.MAX_VALUE;

  /** When the missing appends are confirmed, unless one appears before. */
  private long rereadDeadlineMillis;

  /** The appends that every node lacked after a confirmation settled, or 0 until all answer. */
  private long settledMissingCount;

  private ConvergeStep(SweptCluster cluster, Rereads rereads, IncompleteLists lists) {
    super(cluster, SweepState.CONVERGE);
    this.rereads = rereads;
    this.lists = lists;
  }

  static ConvergeStep startPage(SweptCluster cluster, Rereads rereads, IncompleteLists lists) {
    return new ConvergeStep(cluster, rereads, lists);
  }

  /** The keys that the confirmation left out have all the remaining time to appear on their own. */
  static ConvergeStep resumeAfterConfirmation(
      SweptCluster cluster, Rereads rereads, IncompleteLists lists) {
    ConvergeStep step = new ConvergeStep(cluster, rereads, lists);
    step.missingCount = lists.countMissingAppends();
    step.rereadDeadlineMillis = rereads.recoveryDeadlineMillis;
    return step;
  }

  @Override
  void startPass() {
    lists.startPass();
    cluster.reads.startPass(rereads.listing.getConfirmingValues());
  }

  @Override
  void updateNodes(long passStartMillis) {
    if (!mayKeysExplainSilence()) {
      rereads.responseDeadlineMillis = Long.MAX_VALUE;
      super.updateNodes(passStartMillis);
    }
    for (SweptNode node : cluster.nodes) {
      rereads.recordLag(node, lists, isLagOverdue(node, passStartMillis));
    }
    recordMissingAppends(passStartMillis);
  }

  /** If no node answers for a page, its keys may be the cause, unless a node has served one. */
  private boolean mayKeysExplainSilence() {
    if (cluster.listActiveNodes().stream().anyMatch(node -> node.hasAnsweredKey)) {
      return false;
    }
    if (!cluster.hasAwaitedNode()) {
      rereads.responseDeadlineMillis =
          Math.min(
              rereads.responseDeadlineMillis,
              getNowMillis() + cluster.timeouts.recovery().toMillis());
    }
    return getNowMillis() < rereads.responseDeadlineMillis
        || !lists.lacksRereadOfServedKey()
        || retriesServedKeys();
  }

  /** After every node has timed out, a transient failure must not hide an incomplete list. */
  private boolean retriesServedKeys() {
    return !cluster.hasAwaitedNode()
        && getElapsedMillis() < cluster.timeouts.recovery().toMillis()
        && lists.lacksRereadOfServedKey();
  }

  private void recordMissingAppends(long passStartMillis) {
    SweepEvidence evidence = cluster.evidence;
    long count = lists.countMissingAppends();
    if (count < settledMissingCount) {
      evidence.revealedKey =
          null; // Appends have appeared on their own, and no write released them.
    }
    if (passStartMillis >= rereads.settledMillis
        && cluster.nodes.stream()
            .filter(SweptNode::isAwaited)
            .noneMatch(SweptNode::hasUnansweredRead)) {
      if (evidence.revealedKey != null && count > 0 && settledMissingCount == 0) {
        cluster.plan.printProgress(
            "every node still lacks %d appends after the confirmation", count);
      }
      settledMissingCount = count;
    }
    if (count < missingCount) {
      missingCount = count;
      rereadDeadlineMillis =
          rereads.readEndMillis.orElse(getNowMillis())
              + cluster.timeouts.resolveReread().toMillis();
      rereads.readEndMillis = OptionalLong.empty();
    }
  }

  @Override
  LongStream streamDeadlines() {
    return LongStream.of(rereadDeadlineMillis, rereads.recoveryDeadlineMillis);
  }

  @Override
  boolean isLagOverdue(SweptNode node, long passStartMillis) {
    return passStartMillis >= node.computeLagDeadlineMillis(rereads.recoveryDeadlineMillis);
  }

  @Override
  void evaluatePass(long passStartMillis, boolean awaitsNode) {
    if (awaitsNode) {
      return;
    }
    List<Long> missingKeys = rereads.hasKnownLoss() ? List.of() : lists.listMissingKeys();
    if (missingKeys.isEmpty() && !retriesServedKeys()) {
      rereads.finishPage(this);
    } else if (!missingKeys.isEmpty() && passStartMillis >= rereadDeadlineMillis) {
      startConfirmation(missingKeys.getFirst());
    }
  }

  /**
   * The append can repair a replica, so it waits for those that lag and for a read of those that
   * are no longer exempt, and is logged first.
   */
  private void startConfirmation(long missingKey) {
    if (cluster.hasReturnedNode() && cluster.tryCountRestart()) {
      restartSweep();
    } else {
      enterStep(new ConfirmStep(cluster, rereads, lists));
      cluster.evidence.revealedKey = missingKey;
      cluster.evidence.logEvidence();
    }
  }
}
