package io.isoproof.coordinator.sweep;

import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Appends to keys that are incomplete on every node, which tells loss from lag. */
final class ConfirmStep extends SweepStep {
  /** Only a confirmed key has a provable loss, and a report has a proof for each large incident. */
  private static final int EXAMPLE_COUNT = 32;

  /** The last confirmation takes more, because no append can appear on its own after it. */
  private static final int LAST_EXAMPLE_COUNT = 1_000;

  private final Rereads rereads;
  private final IncompleteLists lists;
  private final List<Long> missingKeys;
  private final boolean hasTimedOut;

  ConfirmStep(SweptCluster cluster, Rereads rereads, IncompleteLists lists) {
    super(cluster, SweepState.CONFIRM);
    this.rereads = rereads;
    this.lists = lists;
    missingKeys = lists.listMissingKeys();
    hasTimedOut = getStartMillis() >= rereads.recoveryDeadlineMillis;
  }

  @Override
  Optional<String> findFailure() {
    return findCommitTimeout("did not commit the appends that tell loss from lag");
  }

  @Override
  void pollStep() {
    if (cluster.tasks.hasTasks() || !cluster.evidence.isDurable()) {
      return;
    }
    // While there is time, half of the keys stay untouched, so that they can appear on their own.
    List<Long> keys =
        hasTimedOut
            ? lists.selectKeysEvenly(LAST_EXAMPLE_COUNT)
            : lists.selectKeysByMissingAppends(
                Math.min(EXAMPLE_COUNT, Math.ceilDiv(missingKeys.size(), 2)));
    cluster.tasks.addTask(
        taskId ->
            new WorkerRequest.AppendAndRead(taskId, keys, rereads.listing.getConfirmingValues()),
        Set.of(),
        (result, origin) -> handleResult(keys, result, origin));
  }

  private void handleResult(List<Long> keys, TaskResult result, WorkerTasks.Origin origin) {
    int lostCount = recordConfirmations(keys, result);
    rereads.settledMillis = getNowMillis() + cluster.timeouts.settle().toMillis();
    cluster.context.printMessage(
        "appending to %d keys that are incomplete on every node confirmed a loss in %d"
            .formatted(keys.size(), lostCount));
    if (lostCount > 0 && rereads.hasKnownLoss()) {
      cluster.evidence.revealedKey = null;
      cluster.evidence.logEvidence();
      rereads.finishPage(this);
    } else if (lostCount > 0) {
      finishAfterLoss();
    } else if (!origin.isOnlyProcess() && cluster.tryCountRestart()) {
      // The other process's appends may make up for lost ones. A new listing expects them.
      restartSweep();
    } else if (hasTimedOut) {
      cluster.nodes.forEach(node -> rereads.recordLag(node, lists, false));
      String detail = rereads.describeLag(missingKeys, true);
      cluster.listActiveNodes().forEach(node -> node.setStatus(Status.FAILED, detail));
      cluster.evidence.logEvidence();
      rereads.finishPage(this);
    } else {
      enterStep(ConvergeStep.resumeAfterConfirmation(cluster, rereads, lists));
    }
  }

  /** Returns how many of {@code keys} have lost an append. */
  private int recordConfirmations(List<Long> keys, TaskResult result) {
    int lostCount = 0;
    for (int index = 0; index < keys.size(); index++) {
      long key = keys.get(index);
      if (lists.recordConfirmation(key, result.listLengths().get(index))) {
        cluster.evidence.lostKey = key;
        lostCount++;
      }
      rereads.listing.addConfirmedKey(
          key, lists.getExpectedLength(key), result.appendedValues().get(index));
    }
    return lostCount;
  }

  /** With or without a proof the run cannot pass, whatever further keys show. */
  private void finishAfterLoss() {
    cluster.evidence.revealedKey = null;
    Status status = rereads.listing.isOnLastPage() ? Status.PASSED : Status.NOT_CHECKED;
    for (SweptNode node : cluster.listActiveNodes()) {
      if (lists.isBehindOtherNode(node.index)) {
        node.setStatus(Status.NOT_CHECKED, "was last read with fewer appends than another node");
      } else {
        node.setStatus(status, "lacks the same appends as the other nodes");
      }
    }
    finishWithStatuses();
  }
}
