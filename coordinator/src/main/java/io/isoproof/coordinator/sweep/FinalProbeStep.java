package io.isoproof.coordinator.sweep;

import io.isoproof.workload.WorkerRequest;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Replaces {@link ProbeStep} in a repeated sweep, where an append could release missing ones. It
 * appends to the marker's key and reads it, because no later step would read a live key.
 */
final class FinalProbeStep extends SweepStep {
  FinalProbeStep(SweptCluster cluster) {
    super(cluster, SweepState.FINAL_PROBE);
  }

  @Override
  Optional<String> findFailure() {
    return findCommitTimeout(ProbeStep.PROBLEM);
  }

  @Override
  void pollStep() {
    if (!cluster.tasks.hasTasks()) {
      cluster.tasks.addTask(
          taskId -> new WorkerRequest.AppendAndRead(taskId, List.of(cluster.marker.key())),
          Set.of(),
          (_, _) -> finishRereads());
    }
  }
}
