package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.coordinator.supervisor.NodeSupervisor;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.WorkerSupervisor;
import io.isoproof.coordinator.sweep.FinalSweep;
import io.isoproof.coordinator.sweep.Rereads;
import io.isoproof.coordinator.sweep.SweptClusters;
import io.isoproof.coordinator.sweep.WorkerTasks;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Runs the final sweep. Owned by the event loop. */
final class SweepPhase {
  private final RunContext context;
  private final RunLog predecessorLog;
  private final Supervisors supervisors;
  private final RecorderSupervisor recorders;
  private final NodeSupervisor nodes;
  private final WorkerSupervisor workers;
  private final CheckerSupervisor checker;
  private final PhaseLog phases;
  private final VerdictTimer timer;
  private final SweptClusters sweptClusters;
  private boolean sweepPrevented;

  SweepPhase(
      RunContext context,
      RunLog predecessorLog,
      Supervisors supervisors,
      PhaseLog phases,
      VerdictTimer timer) {
    this.context = context;
    this.predecessorLog = predecessorLog;
    this.supervisors = supervisors;
    this.phases = phases;
    this.timer = timer;
    recorders = supervisors.recorders;
    nodes = supervisors.nodes;
    workers = supervisors.workers;
    checker = supervisors.checker;
    sweptClusters = new SweptClusters(context, supervisors::isNodeExempt, predecessorLog);
  }

  /**
   * Returns whether the sweep failed for a lack of recorders, workers or a checker, which may
   * return.
   */
  boolean wasPrevented() {
    return sweepPrevented;
  }

  /** Runs the sweep and its rereads, except a step that a predecessor completed. */
  void finishSweep() {
    if (!context.log().canWorkersRecord()) {
      return;
    }
    boolean swept = predecessorLog.findSweep().filter(end -> end.failure() == null).isPresent();
    if (swept && predecessorLog.findRereads().filter(end -> end.failure() == null).isPresent()) {
      return;
    }
    if (phases.getPhase() == RunPhase.SEALING) {
      phases.setPhase(RunPhase.HEALING);
    }
    if (swept || sweepKeys()) {
      phases.enterPhase(RunPhase.SWEEPING);
      rereadKeys();
    }
  }

  /** Returns whether the sweep finished in at least one cluster. */
  private boolean sweepKeys() {
    BooleanSupplier recordingFailed = () -> recorders.findRecordingFailure().isPresent();
    nodes
        .awaitReadiness(WorkloadPhase.GRACE_PERIOD, supervisors::isNodeExempt, recordingFailed)
        .filter(_ -> !recordingFailed.getAsBoolean())
        .ifPresent(context::printMessage);
    FinalSweep sweep = new FinalSweep(context, workers, recorders, checker, sweptClusters);
    Optional<String> failure = sweep.awaitRecovery();
    timer.endPhase("settle");
    long startMillis = context.getClockMillis();
    if (failure.isEmpty()) {
      phases.enterPhase(RunPhase.SWEEPING);
      failure = sweep.sweepKeys();
    }
    if (failure.isEmpty()) {
      sweptClusters.checkUnsampledNodes(
          names ->
              nodes.awaitUnreadyNodes(
                  context.getTimeouts().recovery(),
                  name -> !names.contains(name) || supervisors.isNodeExempt(name),
                  () -> false));
    }
    long durationMillis = context.getClockMillis() - startMillis;
    boolean anySwept = failure.isEmpty();
    failure = failure.or(sweptClusters::findExclusion);
    var end =
        new ControlRecord.SweepEnded(
            context.getWallTimeMillis(), durationMillis, failure.orElse(null));
    context.log().appendRecord(end);
    timer.endPhase("sweep");
    endSweepStep("the final sweep", durationMillis, failure);
    return anySwept;
  }

  private void rereadKeys() {
    long startMillis = context.getClockMillis();
    Optional<String> failure =
        new Rereads(
                context,
                new WorkerTasks(context, workers, recorders),
                recorders,
                checker,
                sweptClusters)
            .rereadIncompleteKeys(!nodes.isDataExposed());
    long durationMillis = context.getClockMillis() - startMillis;
    context
        .log()
        .appendRecord(
            new ControlRecord.RereadsEnded(
                context.getWallTimeMillis(), durationMillis, failure.orElse(null)));
    timer.endPhase("rereads");
    endSweepStep("the search for missing appends", durationMillis, failure);
  }

  private void endSweepStep(String step, long durationMillis, Optional<String> failure) {
    sweepPrevented |=
        failure.isPresent()
            && !recorders.isAtSizeLimit()
            && (!recorders.acceptsWorkers()
                || !workers.canEachClusterRecord()
                || checker.findReadyAgent().isEmpty());
    context.printMessage(
        step
            + failure
                .map(reason -> " failed: " + reason)
                .orElse(" took " + Quantities.formatMillis(durationMillis)));
  }
}
