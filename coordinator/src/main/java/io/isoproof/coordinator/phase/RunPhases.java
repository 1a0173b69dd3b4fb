package io.isoproof.coordinator.phase;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.CheckerMessage;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.coordinator.supervisor.ExitMonitor;
import io.isoproof.coordinator.supervisor.FaultScheduler;
import io.isoproof.coordinator.supervisor.LogMonitor;
import io.isoproof.coordinator.supervisor.MetricsSampler;
import io.isoproof.coordinator.supervisor.NodeSupervisor;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.WorkerSupervisor;
import io.isoproof.coordinator.supervisor.WorkloadMetrics;
import io.isoproof.coordinator.sweep.FinalSweep;
import io.isoproof.coordinator.sweep.Rereads;
import io.isoproof.coordinator.sweep.SweptClusters;
import io.isoproof.coordinator.sweep.WorkerTasks;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.CheckerLag;
import io.isoproof.run.state.RunStatus;
import io.isoproof.workload.WorkloadOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a run from the last phase in its log to its verdict. The supervisors keep each role running
 * during every wait. Owned by the event loop.
 */
final class RunPhases {
  /** Bounds a wait whose failure does not affect the verdict. */
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(30);

  /** The workload starts when this fraction of the worker processes responds. */
  private static final double STARTING_WORKER_FRACTION = 0.95;

  private final RunContext context;
  private final RunLog predecessorLog;
  private final ExitMonitor exitMonitor;
  private final RecorderSupervisor recorders;
  private final NodeSupervisor nodes;
  private final WorkerSupervisor workers;
  private final CheckerSupervisor checker;
  private final FaultScheduler faults;
  private final LogMonitor logs;
  private final MetricsSampler sampler;
  private final SweptClusters sweptClusters;
  private RunPhase phase;
  private VerdictTimer timer;

  /** Whether the sweep failed for a lack of recorders, workers or a checker, which may return. */
  private boolean sweepPrevented;

  RunPhases(
      RunContext context,
      RunLog predecessorLog,
      ExitMonitor exitMonitor,
      RecorderSupervisor recorders) {
    this.context = context;
    this.predecessorLog = predecessorLog;
    this.exitMonitor = exitMonitor;
    this.recorders = recorders;
    timer = new VerdictTimer(context, predecessorLog);
    phase = predecessorLog.getLastPhase();
    WorkloadMetrics metrics = new WorkloadMetrics();
    metrics.inheritRecordedTotal(predecessorLog.getSamples());
    nodes = new NodeSupervisor(context, exitMonitor, predecessorLog);
    workers =
        new WorkerSupervisor(context, exitMonitor, metrics, predecessorLog.getWorkerAssignments());
    checker = new CheckerSupervisor(context, recorders, exitMonitor);
    faults =
        new FaultScheduler(context, predecessorLog, nodes, recorders, this::locateMovableProcesses);
    logs = new LogMonitor(context, predecessorLog);
    sampler = new MetricsSampler(context, metrics, recorders);
    sweptClusters = new SweptClusters(context, this::isNodeExempt, predecessorLog);
    context
        .loop()
        .addPeriodicTask(
            RunContext.RECONCILE_PERIOD,
            () -> workers.moveCutOffProcesses(this::isRecordingStallExpected));
  }

  private boolean isRecordingStallExpected(String workerName) {
    return context.log().isStalled()
        || !recorders.acceptsWorkers()
        || faults.hasOpenFault(workerName);
  }

  RunStatus createStatus(@Nullable RunOutcome outcome) {
    return new RunStatus(
        context.run().runId(),
        outcome == null ? phase : RunPhase.FINISHED,
        context.log().getEpoch(),
        sampler.getElapsedMillis(),
        context.getConfiguration().duration().toMillis(),
        context.fleet().listReadyAgents().size(),
        sampler.getLastSample(),
        outcome == null ? measureCheckerLag() : null,
        faults.getFaultLog().listOpenFaults(),
        checker.listAnomalyTypes(),
        outcome);
  }

  private @Nullable CheckerLag measureCheckerLag() {
    MetricsSample sample = sampler.getLastSample();
    return sample == null ? null : checker.measureLag(sample.recordedTotal());
  }

  /**
   * Runs the remaining phases.
   *
   * @param remoteChecker whether the checker's files must be copied into the run directory
   */
  RunOutcome runPhases(boolean remoteChecker) {
    boolean hasEpoch = context.log().getEpoch() > 0;
    if (hasEpoch) {
      recordHistory();
      awaitHeals(context::isAgentLost);
      faults.getFaultLog().reportOpenFaultsAsStuck();
      logs.finishReading(this::isNodeExempt);
    }
    long sealStartMillis = context.getClockMillis();
    Map<Integer, Long> sealedLengths = hasEpoch ? sealHistory() : null;
    timer.endPhase("seal");
    phase = RunPhase.CHECKING;

    Optional<CheckerMessage.CheckFinished> check =
        checker.finishCheck(sealedLengths, remoteChecker ? context.host().getRunDirectory() : null);
    context.printMessage(
        "sealing and checking took "
            + Quantities.formatMillis(context.getClockMillis() - sealStartMillis));
    Path directory = context.host().getRunDirectory();
    if (check.isEmpty()) {
      return RunOutcome.createUnknown(
          "No checker finished. Read its log, then run 'isoproof heal " + directory + "'.");
    }
    timer.endPhase("check");
    timer.addToResults();
    if (sealedLengths != null && check.get().kind() == RunOutcome.Kind.UNKNOWN) {
      // Without a recorder that is known to have the seal, this outcome would ask for a heal.
      context
          .loop()
          .runUntil(
              () -> !recorders.listRecorders(RecorderSupervisor::hasWholeHistory).isEmpty(),
              context.getTimeouts().agent());
    }
    return new RunOutcome(
        check.get().kind(),
        check.get().summary().replace(check.get().directory(), directory.toString()),
        recorders.listRecorders(RecorderSupervisor::hasWholeHistory).stream()
            .map(Placement.Location::name)
            .toList());
  }

  /** Runs the phases before the seal. */
  private void recordHistory() {
    boolean workloadStarted =
        predecessorLog.getPhases().stream().anyMatch(logged -> logged.phase() == RunPhase.RUNNING);
    Optional<String> earlyEnd = Optional.empty();
    if (phase == RunPhase.STARTING) {
      earlyEnd = startCluster();
      workloadStarted = earlyEnd.isEmpty();
    }
    if (workloadStarted) {
      sampler.startSampling(predecessorLog.estimateElapsedMillis(context.getWallTimeMillis()));
      if (phase == RunPhase.RUNNING) {
        earlyEnd = runWorkload();
      }
    }
    healFaults(earlyEnd.orElse(null));
    if (workloadStarted && context.getConfiguration().durability()) {
      finishSweep();
    }
  }

  /** Runs the sweep and its rereads, except a step that a predecessor completed. */
  private void finishSweep() {
    if (!context.log().canWorkersRecord()) {
      return;
    }
    boolean swept = predecessorLog.findSweep().filter(end -> end.failure() == null).isPresent();
    if (swept && predecessorLog.findRereads().filter(end -> end.failure() == null).isPresent()) {
      return;
    }
    if (phase == RunPhase.SEALING) {
      phase = RunPhase.HEALING;
    }
    if (swept || sweepKeys()) {
      enterPhase(RunPhase.SWEEPING, null);
      rereadKeys();
    }
  }

  /** Starts the database and the workers. Returns why the workload cannot start, if it cannot. */
  private Optional<String> startCluster() {
    Duration timeout = context.getTimeouts().startup();
    BooleanSupplier aborted =
        () -> {
          exitMonitor.rejectRepeatedFailure();
          return findEarlyEnd().isPresent();
        };
    context.printMessage("waiting for the database");
    Optional<String> failure =
        nodes
            .awaitReadiness(timeout, _ -> false, aborted)
            .or(() -> nodes.setUpDatabase(timeout, recorders::isEpochCurrent, aborted));
    exitMonitor.markStartupEnd();
    if (failure.isEmpty()) {
      context
          .loop()
          .runUntil(
              () -> aborted.getAsBoolean() || workers.computeResponsiveFraction() > 0.5, timeout);
      // A worker process that takes much longer than most joins the workload when it can.
      context
          .loop()
          .runUntil(
              () ->
                  aborted.getAsBoolean()
                      || workers.computeResponsiveFraction() >= STARTING_WORKER_FRACTION,
              context.getTimeouts().agent());
      if (findEarlyEnd().isEmpty()) {
        enterPhase(RunPhase.RUNNING, null);
        awaitDurableLog(); // Otherwise a successor would set up a database that has data.
      }
    }
    return phase == RunPhase.RUNNING ? Optional.empty() : findEarlyEnd().or(() -> failure);
  }

  /** Returns why the workload ended before its duration, if it did. */
  private Optional<String> runWorkload() {
    Duration remaining =
        context.getConfiguration().duration().minusMillis(sampler.getElapsedMillis());
    workers.startWorkload(sampler.getElapsedMillis());
    context
        .loop()
        .runUntil(
            () -> {
              if (findEarlyEnd().isPresent()) {
                return true;
              }
              faults.startDueFaults(sampler.getElapsedMillis());
              return false;
            },
            remaining);
    return findEarlyEnd();
  }

  private boolean isFailingFast() {
    return context.getConfiguration().failFast() && !checker.listAnomalyTypes().isEmpty();
  }

  private boolean isEndRequestedByUser() {
    return !context.host().isFinishRequested()
        && (context.host().isStopRequested() || isFailingFast());
  }

  private Optional<String> findEarlyEnd() {
    if (context.host().isFinishRequested()) {
      return Optional.of("the run's processes died");
    }
    if (context.host().isStopRequested()) {
      return Optional.of("a stop was requested");
    }
    if (isFailingFast()) {
      return Optional.of("an anomaly was proven, and fail-fast is set");
    }
    return recorders.findWorkloadStopReason();
  }

  private void healFaults(@Nullable String earlyEnd) {
    timer = new VerdictTimer(context, predecessorLog);
    enterPhase(RunPhase.HEALING, earlyEnd);
    workers.stopWorkload();
    faults.getFaultLog().healAllFaults();
    awaitHeals(agent -> !context.fleet().isAgentResponsive(agent));
    awaitIdleWorkers();
    timer.endPhase("heal");
  }

  /** Undoing a fault and its nodes' readiness each have {@code timeouts.heal}. */
  private void awaitHeals(Predicate<String> exemptAgents) {
    context
        .loop()
        .runUntil(
            () -> faults.getFaultLog().isSettled(exemptAgents),
            context.getTimeouts().heal().multipliedBy(2).plus(GRACE_PERIOD));
  }

  /** Returns whether the sweep does not wait for the node: it is stuck, or its machine is lost. */
  private boolean isNodeExempt(String nodeName) {
    return nodes.isUnreachable(nodeName) || faults.hasOpenFault(nodeName);
  }

  private void awaitIdleWorkers() {
    WorkloadOptions workload = context.getConfiguration().workload().options();
    context
        .loop()
        .runUntil(
            () -> workers.areAllIdle() || recorders.findRecordingFailure().isPresent(),
            GRACE_PERIOD.plusMillis(2 * workload.timeoutMillis()));
  }

  /** Returns whether the sweep finished in at least one cluster. */
  private boolean sweepKeys() {
    BooleanSupplier recordingFailed = () -> recorders.findRecordingFailure().isPresent();
    nodes
        .awaitReadiness(GRACE_PERIOD, this::isNodeExempt, recordingFailed)
        .filter(_ -> !recordingFailed.getAsBoolean())
        .ifPresent(context::printMessage);
    FinalSweep sweep = new FinalSweep(context, workers, recorders, checker, sweptClusters);
    Optional<String> failure = sweep.awaitRecovery();
    timer.endPhase("settle");
    long startMillis = context.getClockMillis();
    if (failure.isEmpty()) {
      enterPhase(RunPhase.SWEEPING, null);
      failure = sweep.sweepKeys();
    }
    if (failure.isEmpty()) {
      sweptClusters.checkUnsampledNodes(
          names ->
              nodes.awaitUnreadyNodes(
                  context.getTimeouts().recovery(),
                  name -> !names.contains(name) || isNodeExempt(name),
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

  /** Returns the sealed stream lengths, or null if the history cannot be sealed. */
  private @Nullable Map<Integer, Long> sealHistory() {
    workers.stopProcesses();
    sampler.stopSampling();
    enterPhase(RunPhase.SEALING, null);
    Duration timeout = context.getTimeouts().recorderMajority();
    context.loop().runUntil(() -> recorders.hasMajority() || recorders.isMajorityLost(), timeout);
    if (!recorders.hasMajority()) {
      context.printMessage("cannot seal the history: " + recorders.formatStates());
      return null;
    }
    if (sweepPrevented && checker.listAnomalyTypes().isEmpty()) {
      context.printMessage("the history stays unsealed, so that 'isoproof heal' can sweep it");
      awaitDurableLog();
      return null;
    }
    try {
      return context.log().sealRun(timeout);
    } catch (ExecutionException e) {
      context.printMessage("cannot seal the history: " + EventLoop.describeError(e));
      return null;
    }
  }

  private void awaitDurableLog() {
    context
        .loop()
        .runUntil(
            context.log().createDurabilityCondition(), context.getTimeouts().recorderMajority());
  }

  /** Logs {@code next}, unless a predecessor has already passed that phase. */
  private void enterPhase(RunPhase next, @Nullable String reason) {
    if (next.compareTo(phase) > 0) {
      phase = next;
      context
          .log()
          .appendRecord(
              new ControlRecord.PhaseStarted(
                  context.getWallTimeMillis(),
                  next,
                  reason == null ? null : context.database().redactSecrets(reason),
                  reason != null && isEndRequestedByUser()));
      context.printMessage(next + (reason == null ? "" : ", because " + reason));
    }
  }

  private Map<String, String> locateMovableProcesses() {
    Map<String, String> agentByProcess = new HashMap<>();
    workers
        .getProcesses()
        .forEach(
            process ->
                process
                    .findAgentName()
                    .ifPresent(agent -> agentByProcess.put(process.getName(), agent)));
    checker
        .findReadyAgent()
        .ifPresent(agent -> agentByProcess.put(TestConfiguration.CHECKER_NAME, agent.getName()));
    return agentByProcess;
  }
}
