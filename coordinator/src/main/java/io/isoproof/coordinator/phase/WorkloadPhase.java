package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.workload.WorkloadOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/** Runs the workload with its faults, and ends both. Owned by the event loop. */
record WorkloadPhase(RunContext context, Supervisors supervisors) {
  /** Bounds a wait whose failure does not affect the verdict. */
  static final Duration GRACE_PERIOD = Duration.ofSeconds(30);

  /**
   * Starts the workload's clock, or resumes that of a predecessor. The time between the two counts
   * only if a worker process measured it, because no workload ran otherwise.
   */
  void startClock(RunLog predecessorLog) {
    if (predecessorLog.getLastPhase() == RunPhase.RUNNING) {
      awaitWorkers();
    }
    List<MetricsSample> samples = predecessorLog.getSamples();
    supervisors
        .sampler()
        .startSampling(
            predecessorLog.getLastPhase() == RunPhase.STARTING
                ? 0
                : Math.max(
                    supervisors.workers().awaitWorkloadMillis(),
                    samples.isEmpty() ? 0 : samples.getLast().elapsedMillis()));
    boolean isInherited = supervisors.workers().knowsWorkloadTime();
    supervisors
        .faults()
        .setInheritedOrigin(
            isInherited
                ? OptionalLong.of(
                    context.getClockMillis() - supervisors.sampler().getElapsedMillis())
                : OptionalLong.empty());
    if (predecessorLog.getLastPhase() == RunPhase.RUNNING && !isInherited) {
      context
          .log()
          .appendRecord(
              new ControlRecord.PlanResumed(
                  context.getWallTimeMillis(),
                  supervisors.sampler().getElapsedMillis(),
                  predecessorLog.getWorkerAssignments().stream()
                      .map(ControlRecord.WorkerAssigned::streamId)
                      .filter(streamId -> !supervisors.workers().isStreamResponsive(streamId))
                      .toList()));
    }
  }

  /** Without a worker's clock, the plan waits for workers, because its faults need load. */
  private void awaitWorkers() {
    context
        .loop()
        .runUntil(
            () ->
                supervisors.workers().canResumeWorkload()
                    || EarlyEnd.findCause(context, supervisors).isPresent(),
            context.getTimeouts().startup());
  }

  /** Returns why the workload ended before its duration, if it did. */
  Optional<EarlyEnd> runWorkload() {
    Optional<EarlyEnd> earlyEnd = EarlyEnd.findCause(context, supervisors);
    if (earlyEnd.isPresent()) {
      return earlyEnd;
    }
    long elapsedMillis = supervisors.sampler().getElapsedMillis();
    supervisors.workers().startWorkload(elapsedMillis);
    context
        .loop()
        .runUntil(
            () -> {
              if (EarlyEnd.findCause(context, supervisors).isPresent()) {
                return true;
              }
              supervisors.faults().startDueFaults(supervisors.sampler().getElapsedMillis());
              return false;
            },
            context.getConfiguration().duration().minusMillis(elapsedMillis));
    return EarlyEnd.findCause(context, supervisors);
  }

  /**
   * Returns the streams whose processes may finish the plan despite {@code earlyEnd}, because
   * neither their agents nor the recorders can tell them of it. Time after the user's request never
   * counts.
   */
  List<Integer> listUnreachableStreamIds(EarlyEnd earlyEnd) {
    return context.log().isStalled() && !earlyEnd.requestedByUser()
        ? supervisors.workers().listUnresponsiveStreamIds()
        : List.of();
  }

  /** Tells the workers to stop, and starts to heal all faults. */
  void endWorkload() {
    supervisors.workers().stopWorkload();
    supervisors.recorders().announceWorkloadEnd();
    supervisors.faults().getFaultLog().healAllFaults();
  }

  void awaitIdleWorkers() {
    WorkloadOptions workload = context.getConfiguration().workload().options();
    context
        .loop()
        .runUntil(
            () ->
                supervisors.workers().areAllIdle()
                    || supervisors.recorders().findRecordingFailure().isPresent(),
            GRACE_PERIOD.plusMillis(2 * workload.timeoutMillis()));
  }

  /** Lets the agents of stuck faults reconnect, and awaits the heals on those that do. */
  void awaitReturningAgents(BooleanSupplier isSweepDue) {
    context
        .loop()
        .runUntil(
            () ->
                supervisors.faults().getFaultLog().listStuckFaults().stream()
                    .flatMap(fault -> fault.stuckParts().stream())
                    .allMatch(
                        part ->
                            part.undone()
                                || context.isMachineLost(part.agent())
                                || context.fleet().isAgentResponsive(part.agent())),
            ActiveCoordinator.RECONNECTION_TIMEOUT);
    awaitHeals(isSweepDue);
  }

  /** Returns early if {@code isSweepDue}, because no cluster waits for another's heal. */
  void awaitHeals(BooleanSupplier isSweepDue) {
    context
        .loop()
        .runUntil(
            () ->
                supervisors.faults().getFaultLog().isSettled(context::isMachineLost)
                    || isSweepDue.getAsBoolean(),
            supervisors.faults().computeHealTimeout());
  }
}
