package io.isoproof.coordinator.sweep;

import java.util.List;
import java.util.Optional;

/** Waits for the cluster's faults to heal, and for its workers to stop. */
final class HealStep extends SweepStep {
  HealStep(SweptCluster cluster) {
    super(cluster, SweepState.HEAL);
  }

  @Override
  Optional<String> findFailure() {
    return cluster.context.clusters().isStarted(cluster.index)
        ? Optional.empty()
        : Optional.of(cluster.name + " did not start");
  }

  @Override
  void pollStep() {
    var faults = cluster.supervisors.faults();
    if ((faults.isClusterSettled(cluster.index)
            || getElapsedMillis() > faults.computeHealTimeout().toMillis())
        && (cluster.tasks.haveProcessesStopped()
            || getElapsedMillis() > cluster.getStopTimeoutMillis())) {
      cluster.plan.requestDigests();
      cluster.reads.replaceReads(
          List.of(cluster.marker), List.of(), (_, _, _, length) -> length > 0);
      enterStep(
          cluster.context.host().isFinishRequested()
              ? new MarkerStep(cluster)
              : new ProbeStep(cluster));
    }
  }
}
