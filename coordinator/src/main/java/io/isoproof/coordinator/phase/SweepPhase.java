package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.coordinator.sweep.ClusterSweep;
import io.isoproof.coordinator.sweep.SweepPlan;
import io.isoproof.coordinator.sweep.SweepState;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.state.SweepProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs the final sweep of every cluster, unless a predecessor's result still holds. Owned by the
 * event loop.
 */
final class SweepPhase {
  private final RunContext context;
  private final PhaseLog phases;
  private final SweepPlan plan;
  private final List<ClusterSweep> sweeps = new ArrayList<>();

  SweepPhase(RunContext context, RunLog predecessorLog, Supervisors supervisors, PhaseLog phases) {
    this.context = context;
    this.phases = phases;
    plan = new SweepPlan(context, supervisors);
    List<ClusterSwept> logged = predecessorLog.listLoggedSweeps();
    for (int index = 0; index < context.countClusters(); index++) {
      ClusterSweep sweep = new ClusterSweep(context, supervisors, plan, index);
      ClusterSwept result = logged.isEmpty() ? null : logged.get(index);
      // After the final stop, a sweep would read nodes that the harness has restarted.
      boolean canSweep = !predecessorLog.hasFinalStopStarted();
      if (result != null && (result.failure() == null || !canSweep)) {
        // The sealed history may lack a predecessor's last records.
        context.log().appendRecord(result);
      }
      if (canSweep) {
        Optional.ofNullable(result).ifPresent(sweep::restoreEvidence);
        sweeps.add(sweep);
      }
    }
  }

  /**
   * Returns whether a sweep failed for a lack of recorders, workers, a checker or a node's port.
   */
  boolean runSweeps(VerdictTimer timer) {
    if (phases.getPhase() == RunPhase.SEALING
        && !sweeps.stream().allMatch(sweep -> sweep.hasReached(SweepState.DONE))) {
      phases.setPhase(RunPhase.HEALING);
    }
    awaitState(SweepState.MARKER);
    timer.endPhase("heal");
    awaitState(SweepState.READ);
    timer.endPhase("settle");
    context.printMessage(
        "the final sweep took " + Quantities.formatMillis(awaitState(SweepState.LIST)));
    timer.endPhase("sweep");
    context.printMessage(
        "the search for missing appends took "
            + Quantities.formatMillis(awaitState(SweepState.DONE)));
    timer.endPhase("rereads");
    return sweeps.stream().anyMatch(ClusterSweep::wasPrevented);
  }

  /** Returns the progress of the clusters' reads, if one of them is reading. */
  Optional<SweepProgress> findProgress() {
    return sweeps.stream().allMatch(sweep -> sweep.hasReached(SweepState.LIST))
        ? Optional.empty()
        : sweeps.stream()
            .flatMap(sweep -> sweep.findProgress().stream())
            .reduce(SweepProgress::mergeProgress);
  }

  /** Returns whether an exemption has ended since {@link #runSweeps}, which may be called again. */
  boolean needsRepetition() {
    return sweeps.stream().anyMatch(ClusterSweep::needsRepetition);
  }

  /**
   * Advances every cluster until the slowest has reached {@code state}, and returns the
   * milliseconds.
   */
  private long awaitState(SweepState state) {
    long startMillis = context.getClockMillis();
    context
        .loop()
        .runUntil(
            () -> {
              sweeps.forEach(ClusterSweep::advanceState);
              plan.sendRequests();
              if (sweeps.stream()
                  .anyMatch(
                      sweep ->
                          sweep.hasReached(SweepState.READ)
                              && !sweep.hasReached(SweepState.DONE))) {
                phases.enterPhase(RunPhase.SWEEPING);
              }
              return sweeps.stream().allMatch(sweep -> sweep.hasReached(state));
            },
            EventLoop.NO_TIMEOUT);
    return context.getClockMillis() - startMillis;
  }
}
