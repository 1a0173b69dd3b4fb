package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.state.SweepProgress;
import java.util.Optional;

/**
 * The end of a run for one cluster, as a sequence of {@link SweepStep}s. It never blocks, so no
 * cluster delays another. Owned by the event loop.
 */
public final class ClusterSweep {
  private final SweptCluster cluster;
  private SweepStep step;

  public ClusterSweep(
      RunContext context, Supervisors supervisors, SweepPlan plan, int clusterIndex) {
    cluster = new SweptCluster(context, supervisors, plan, clusterIndex);
    step = new HealStep(cluster);
  }

  /**
   * Keeps what a predecessor has seen. An unfinished sweep repeats its steps nevertheless, and a
   * finished one does if the exemption of one of its nodes ends.
   */
  public void restoreEvidence(ClusterSwept logged) {
    cluster.evidence.restoreEvidence(logged);
    if (logged.failure() == null) {
      step = new EndStep(cluster, SweepState.DONE, /* prevented= */ false);
    }
  }

  public boolean hasReached(SweepState state) {
    return step.getState().compareTo(state) >= 0;
  }

  /** Returns whether it failed for a lack of recorders, workers or a checker, which may return. */
  public boolean wasPrevented() {
    return step instanceof EndStep end && end.wasPrevented();
  }

  /** Returns how many of its reads are done, once they have begun. */
  public Optional<SweepProgress> findProgress() {
    if (step instanceof ReadStep read) {
      return Optional.of(read.measureProgress());
    }
    long readCount = cluster.countReads();
    return hasReached(SweepState.LIST)
        ? Optional.of(new SweepProgress(readCount, readCount, 0))
        : Optional.empty();
  }

  /** Takes every step that is possible now. */
  public void advanceState() {
    pollTasks();
    for (SweepState previous = null;
        step.getState() != previous && !hasReached(SweepState.DONE); ) {
      previous = step.getState();
      if (!(step instanceof HealStep)) {
        cluster.exemptions.exemptNodes();
        if (!cluster.hasAwaitedNode() && cluster.hasReturnedNode() && cluster.tryCountRestart()) {
          restartSweep();
        }
      }
      findFailure().ifPresentOrElse(step::finishSweep, step::pollStep);
      step = step.getCurrentStep();
    }
    if (needsRepetition()) {
      restartSweep(); // A pass needs evidence from every node that is not exempt in the end.
    }
    pollTasks();
  }

  /** Returns whether it has finished, but an exemption of one of its nodes has ended since. */
  public boolean needsRepetition() {
    return step.getState() == SweepState.DONE && cluster.hasReturnedNode();
  }

  /** A task's result can end the step that added it. */
  private void pollTasks() {
    cluster.tasks.pollTasks();
    step = step.getCurrentStep();
  }

  private void restartSweep() {
    step.restartSweep();
    step = step.getCurrentStep();
  }

  private Optional<String> findFailure() {
    Optional<String> stepFailure = step.findFailure();
    return cluster
        .supervisors
        .recorders()
        .findRecordingFailure()
        .or(
            () ->
                cluster.listActiveNodes().isEmpty()
                    ? Optional.of(cluster.describeSilence())
                    : stepFailure)
        .or(this::findWorkerLoss);
  }

  /** A run waits for a worker machine only while its verdict depends on the sweep. */
  private Optional<String> findWorkerLoss() {
    return !cluster.supervisors.checker().listAnomalyTypes().isEmpty()
            && cluster.supervisors.workers().hasLostAllMachines(cluster.index)
        ? Optional.of(cluster.name + " had no worker process, because all worker machines are lost")
        : Optional.empty();
  }
}
