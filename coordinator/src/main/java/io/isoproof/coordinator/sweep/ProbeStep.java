package io.isoproof.coordinator.sweep;

import static io.isoproof.run.config.Quantities.formatDuration;

import io.isoproof.workload.WorkerRequest;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Waits until an append commits. A repeated sweep leaves that to {@link FinalProbeStep}. */
final class ProbeStep extends SweepStep {
  static final String PROBLEM = "never committed after the last heal";

  ProbeStep(SweptCluster cluster) {
    super(cluster, SweepState.PROBE);
  }

  @Override
  Optional<String> findFailure() {
    return findCommitTimeout(PROBLEM);
  }

  @Override
  void pollStep() {
    if (cluster.evidence.hasProbeCommitted) {
      enterStep(new SettleStep(cluster, /* needsFinalProbe= */ true));
    } else if (!cluster.tasks.hasTasks()) {
      cluster.tasks.addTask(
          taskId -> new WorkerRequest.AppendAndRead(taskId, List.of()),
          Set.of(),
          (_, _) -> handleCommit());
    }
  }

  private void handleCommit() {
    cluster.evidence.hasProbeCommitted = true;
    cluster.evidence.logEvidence();
    enterStep(new SettleStep(cluster, /* needsFinalProbe= */ false));
    cluster.plan.printProgress(
        "the database commits; waiting %s for it to settle", formatDuration(cluster.settleTime));
  }
}
