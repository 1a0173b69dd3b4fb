package io.isoproof.coordinator.phase;

import io.isoproof.agent.protocol.AgentDescription.Availability;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.coordinator.cell.RootCoordinator;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.FencedException;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.phase.RunEndAdoption.RunEndedException;
import io.isoproof.coordinator.run.ControlLog;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.run.DatabaseAccess;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.ExitMonitor;
import io.isoproof.coordinator.supervisor.HangDetector;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.Supervisors;
import io.isoproof.recorder.ControlClient;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's coordinator: it accepts the agents, fences its predecessors, and finishes the run.
 * Owned by the thread that calls {@link #finishRun}, which is the event loop's.
 */
final class ActiveCoordinator {
  static final Duration STATUS_PERIOD = Duration.ofMillis(500);
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(5);

  /** Twice the longest interval at which an agent dials. */
  static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(2);

  private final CoordinatorHost host;
  private final RunManifest manifest;
  private final Consumer<String> messageSink;
  private final EventLoop loop;
  private final Fleet fleet;
  private final CoordinatorHost.Server server;
  private final Throttle progressThrottle;
  private final RunEndQuery endQuery;
  private final boolean wasStandby;
  private final boolean wasFenced;

  /** Whether 'isoproof heal' or a cell's root has started this process, to get a new result. */
  private final boolean resumesEndedRun;

  private @Nullable RunPhases phases;
  private @Nullable RootCoordinator root;
  private boolean outcomeShared;
  private boolean outcomePublished;

  /**
   * Starts to accept agents, until {@link #finishRun} returns.
   *
   * @param wasStandby whether another coordinator may have finished the run unnoticed
   * @param wasFenced whether this process has given way to another coordinator before
   */
  ActiveCoordinator(CoordinatorHost host, boolean wasStandby, boolean wasFenced) {
    this.host = host;
    this.wasStandby = wasStandby;
    this.wasFenced = wasFenced;
    manifest = host.getManifest();
    resumesEndedRun =
        !wasStandby
            && (host.isFinishRequested() || manifest.configuration().database().belongsToCell());
    messageSink = host::printMessage;
    loop = new EventLoop(host.createScheduler());
    progressThrottle = loop.createThrottle(PROGRESS_PERIOD);
    fleet = new Fleet(loop, messageSink);
    if (resumesEndedRun) {
      fleet.resumeEndedRun();
    }
    endQuery = new RunEndQuery(loop, manifest.runId());
    server = host.startServer(fleet, RunStatus.createIdle(manifest, null));
    loop.addPeriodicTask(STATUS_PERIOD, () -> publishStatus(null));
  }

  /**
   * Starts or resumes the run, and publishes its outcome.
   *
   * @throws FencedException if another coordinator has the run, or takes it over
   * @throws RunEndedException if an agent has the outcome that another coordinator decided
   */
  void finishRun() throws IOException {
    try (server) {
      if (wasStandby && manifest.listCells().isEmpty() && !awaitOpenRun()) {
        publishStatus(
            RunOutcome.createUnknown(
                "The active coordinator is gone, and no agent serves the run any more. Read its run directory."));
        return;
      }
      publishStatus(executeRun());
    }
  }

  /** Returns whether an agent still serves the run, so that there is one to take over. */
  private boolean awaitOpenRun() {
    askAgentsUntil(
        () -> !listServingAgents().isEmpty() || endQuery.findEnd().isPresent(),
        manifest.configuration().timeouts().startup());
    if (wasFenced || listServingAgents().isEmpty()) {
      askAgentsUntil(() -> false, RECONNECTION_TIMEOUT);
    }
    if (listServingAgents().isEmpty()) {
      adoptEnd(endQuery.findEnd());
      return false;
    }
    // Otherwise two coordinators that cannot reach each other would alternate.
    for (AgentSession agent : listServingAgents()) {
      if (wasFenced && agent.getDescription().availability() == Availability.IN_USE) {
        throw new FencedException("agent " + agent.getName() + " is connected to it");
      }
    }
    return true;
  }

  private void askAgentsUntil(BooleanSupplier condition, Duration timeout) {
    loop.runUntil(
        () -> {
          endQuery.askAgents(fleet.listConnectedAgents());
          adoptEnd(endQuery.findFinishedEnd());
          return condition.getAsBoolean();
        },
        timeout);
  }

  private List<AgentSession> listServingAgents() {
    return fleet.listConnectedAgents().stream()
        .filter(agent -> agent.servesRun(manifest.runId()))
        .toList();
  }

  /** Adopts the verdict of another coordinator, once an agent refuses the run because of it. */
  private void detectFinishedRun(ControlLog log) {
    if (!log.isSealed()) {
      endQuery.askAgents(
          fleet.listConnectedAgents().stream().filter(AgentSession::refusesRun).toList());
      adoptEnd(
          endQuery
              .findFinishedEnd()
              .filter(
                  end -> !resumesEndedRun || (log.getEpoch() > 0 && end.epoch() > log.getEpoch())));
    }
  }

  private static void adoptEnd(Optional<RunEnd> end) {
    if (end.isPresent()) {
      throw new RunEndedException(end.get());
    }
  }

  private RunOutcome executeRun() throws IOException {
    Placement placement = manifest.placement();
    RunDescription run =
        placement == null
            ? new RunPlanner(loop, fleet, host, manifest, messageSink).planRun(host.getPortCount())
            : new RunDescription(manifest.runId(), manifest.configuration(), placement);
    if (!run.placement().cells().isEmpty()) {
      return executeCells(run);
    }
    DatabaseAccess database = host.openDatabase(run);
    if (placement == null) {
      host.writeManifest(manifest.withRun(run));
    }
    server.publishDescription(run);
    try (ControlClient client =
        host.openControlClient(run.runId(), run.placement().listRecorderAddresses())) {
      RunContext context =
          new RunContext(loop, fleet, new ControlLog(loop, client), run, database, host);
      loop.addPeriodicTask(
          STATUS_PERIOD,
          () ->
              server.publishDescription(
                  new RunDescription(run.runId(), run.configuration(), context.getPlacement())));
      loop.addPeriodicTask(RunContext.RECONCILE_PERIOD, () -> detectFinishedRun(context.log()));
      RunOutcome outcome = runOnAgents(context, client);
      if (manifest.usesFleet() && outcome.kind() != RunOutcome.Kind.BAD_INPUT) {
        messageSink.accept(
            "the outcome is "
                + Keywords.formatKeyword(outcome.kind())
                + "; releasing the agents and collecting logs");
      }
      shareOutcome(outcome);
      new RunCleanup(context).endRun(createStatus(outcome));
      return outcome;
    }
  }

  private RunOutcome executeCells(RunDescription run) throws IOException {
    host.writeManifest(manifest.withRun(run));
    server.publishDescription(run);
    root = new RootCoordinator(loop, fleet, host);
    RunOutcome outcome = root.finishRun();
    shareOutcome(outcome);
    return outcome;
  }

  private RunOutcome runOnAgents(RunContext context, ControlClient client) {
    try {
      boolean hasPredecessor = manifest.placement() != null;
      ExitMonitor exitMonitor = new ExitMonitor(context);
      fleet.addReportListener(new HangDetector(context)::processReport);
      RecorderSupervisor recorders =
          new RecorderSupervisor(context, client, exitMonitor, hasPredecessor);
      fleet.openRun(context.database().getAssignment(), 0);
      if (!hasPredecessor && !awaitRecorders(context, recorders)) {
        return RunOutcome.createUnknown(
            "The recorders did not start (" + recorders.formatStates() + "). Read their logs.");
      }
      RunLog predecessorLog = fencePredecessors(context);
      if (context.log().getEpoch() > 0) {
        recorders.recordMajorityContact();
      }
      recorders.startLogging(predecessorLog);
      context.machines().startLogging(predecessorLog.getMachines(), recorders::hasMajority);
      context.clusters().restoreStates(predecessorLog);
      phases =
          new RunPhases(
              context,
              predecessorLog,
              Supervisors.startSupervisors(context, predecessorLog, exitMonitor, recorders));
      return phases.runPhases();
    } catch (LostHistoryException _) {
      return RunOutcome.createUnknown(
          "The recorders no longer have this run's history, so it cannot be finished. A copy that was fetched earlier can still be checked.");
    } catch (ConfigurationException e) {
      return new RunOutcome(
          RunOutcome.Kind.BAD_INPUT, context.database().redactSecrets(EventLoop.describeError(e)));
    }
  }

  private boolean awaitRecorders(RunContext context, RecorderSupervisor recorders) {
    messageSink.accept(
        "starting recorders: "
            + context.getPlacement().recorders().stream()
                .map(
                    recorder ->
                        recorder.name() + (manifest.usesFleet() ? " on " + recorder.agent() : ""))
                .collect(Collectors.joining(", ")));
    // A fleet would keep the nodes of a run whose recorders never start.
    Queue<Placement.Location> unstartedNodes =
        new ArrayDeque<>(manifest.usesFleet() ? List.of() : context.getPlacement().nodes());
    loop.runUntil(
        () -> {
          while (!unstartedNodes.isEmpty() && tryStartNewNode(unstartedNodes.element())) {
            unstartedNodes.remove();
          }
          StartupPhase.rejectFailure(recorders.findStartFailure());
          return recorders.hasMajority() || host.isStopRequested();
        },
        context.getTimeouts().startup());
    loop.runUntil(() -> recorders.areAllActive() || host.isStopRequested(), RECONNECTION_TIMEOUT);
    return recorders.hasMajority();
  }

  /**
   * A first coordinator needs no log to know that {@code node} has no data. After a refusal, the
   * node's supervisor repeats the request and reports the reason.
   */
  private boolean tryStartNewNode(Placement.Location node) {
    Optional<AgentSession> agent = fleet.findReadyAgent(node.agent());
    agent.ifPresent(
        session -> session.startProcess(new AgentRequest.StartNode(node.name(), false), _ -> {}));
    return agent.isPresent();
  }

  /** Returns the predecessors' log, or an empty one if no majority of recorders answers. */
  private RunLog fencePredecessors(RunContext context) {
    RunLog log;
    try {
      log =
          RunLog.decodeLatestState(
              context.log().acquireEpoch(context.getTimeouts().recorderMajority()).records());
    } catch (ExecutionException e) {
      messageSink.accept("cannot read the run's log: " + EventLoop.describeError(e));
      fleet.continueWithoutEpoch();
      if (fleet.listReadyAgents().isEmpty()) {
        adoptEnd(endQuery.findEnd().filter(_ -> !resumesEndedRun));
      }
      fleet.listReadyAgents().forEach(agent -> agent.postRequest(new AgentRequest.HealAllFaults()));
      return new RunLog(List.of());
    }
    if (log.findRunStart().isEmpty() && host.hasStartedWorkload()) {
      // Recorders that all have empty directories form a new group, as at a first start.
      throw new LostHistoryException();
    }
    int epoch = context.log().getEpoch();
    context
        .log()
        .appendRecord(
            new ControlRecord.CoordinatorStarted(
                context.getWallTimeMillis(),
                epoch,
                manifest.runId(),
                context.getConfiguration(),
                context.getPlacement(),
                log.listInheritedFaults()));
    if (log.findRunStart().isPresent()) {
      messageSink.accept(
          "took over the run in phase %s, with epoch %d".formatted(log.getLastPhase(), epoch));
    }
    fleet.openRun(context.database().getAssignment(), epoch);
    // Workers are placed on the agents that are ready, so all of them get time to become so.
    loop.runUntil(
        () ->
            context.getPlacement().recorders().stream()
                .allMatch(recorder -> fleet.findConnectedAgent(recorder.agent()).isPresent()),
        RECONNECTION_TIMEOUT);
    loop.runUntil(
        () -> fleet.listConnectedAgents().stream().allMatch(AgentSession::isReady),
        log.findRunStart().isPresent() ? RECONNECTION_TIMEOUT : context.getTimeouts().agent());
    return log;
  }

  /** Precedes the agents' release, after which a standby could not resume the run. */
  private void shareOutcome(RunOutcome outcome) {
    server.publishStatus(createStatus(outcome));
    outcomeShared = true;
    if (!manifest.listOtherCoordinators().isEmpty()) {
      // Standbys read the outcome at their next poll.
      loop.runUntil(() -> false, Standby.POLL_INTERVAL.multipliedBy(3));
    }
  }

  private RunStatus createStatus(@Nullable RunOutcome outcome) {
    if (root != null) {
      return root.createStatus(outcome);
    }
    return phases == null ? RunStatus.createIdle(manifest, outcome) : phases.createStatus(outcome);
  }

  private void publishStatus(@Nullable RunOutcome outcome) {
    if (outcomePublished) {
      return;
    }
    outcomePublished = outcome != null;
    RunStatus status = createStatus(outcome);
    if (!outcomeShared) {
      server.publishStatus(status);
    }
    host.printStatus(status);
    // The root shows a cell's messages, and one progress line for all cells.
    if (status.checkerLag() != null
        && !manifest.configuration().database().belongsToCell()
        && progressThrottle.tryAcquire()) {
      messageSink.accept(status.formatProgress());
    }
  }

  /** A second history under the run's ID would be sealed, and then taken for the run's. */
  private static final class LostHistoryException extends RuntimeException {}
}
