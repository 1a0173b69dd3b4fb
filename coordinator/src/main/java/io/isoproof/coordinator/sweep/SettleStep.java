package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.history.batch.InvocationCounts;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Sends nothing for the settle time, and waits for what the reads need. */
final class SettleStep extends SweepStep {
  private final boolean needsFinalProbe;
  private final Supplier<Optional<InvocationCounts>> recordedCounts;

  SettleStep(SweptCluster cluster, boolean needsFinalProbe) {
    super(cluster, SweepState.SETTLE);
    this.needsFinalProbe = needsFinalProbe;
    recordedCounts = cluster.supervisors.recorders().requestInvocationCounts();
  }

  @Override
  Optional<String> findFailure() {
    return findTimeout(
            cluster.timeouts.recorderMajority().plus(cluster.settleTime),
            "got no key count from the recorders")
        .filter(_ -> !haveRecordersAnswered());
  }

  private boolean haveRecordersAnswered() {
    return recordedCounts.get().isPresent()
        && cluster.plan.hasChosenOlderKeys()
        && cluster.evidence.isDurable();
  }

  @Override
  void pollStep() {
    if (cluster.tasks.mayRunCancelledTask(cluster.getStopTimeoutMillis())) {
      restartTimer(); // Another process's probe may still commit, and must settle too.
      return;
    }
    // LIST needs the checker anyway, and lists instead of digests would delay it further.
    Duration delay =
        cluster.settleTime.plus(
            cluster.plan.hasDigests() ? Duration.ZERO : cluster.timeouts.check());
    if (haveRecordersAnswered() && getElapsedMillis() >= delay.toMillis()) {
      startReads(recordedCounts.get().orElseThrow());
    }
  }

  private void startReads(InvocationCounts recorded) {
    Supervisors supervisors = cluster.supervisors;
    // A commit that was recorded after the last listing would look like a lost write.
    supervisors.recorders().closeWorkerStreams(cluster.tasks.listUnstoppedStreamIds());
    // This bounds every worker's counts, and with them the keys that the run can have used.
    InvocationCounts counts =
        recorded.mergeCounts(
            InvocationCounts.divideSum(
                supervisors.workers().getInvocationTotal(), recorded.countByKeySpace()));
    enterStep(new ReadStep(cluster, counts, needsFinalProbe));
  }
}
