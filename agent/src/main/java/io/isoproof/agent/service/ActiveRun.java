package io.isoproof.agent.service;

import io.isoproof.agent.fault.FaultStateMachine;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.agent.protocol.AgentDescription.Availability;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentRequest.EndRun;
import io.isoproof.agent.protocol.AgentRequest.OpenRun;
import io.isoproof.agent.protocol.AgentRequest.RunRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.storage.RunCompletion;
import io.isoproof.transport.Json;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The processes, faults and reports of the run that an agent serves. Thread-safe: operations share
 * a read lock, and ending the run takes the write lock, so nothing starts after the end.
 */
final class ActiveRun {
  /** A connection's {@link OpenRun}, under which its later requests act. */
  record Attachment(CoordinatorLink link, long epoch, boolean resumesEndedRun) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ActiveRun.class);
  private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration FAULT_WATCH_INTERVAL = Duration.ofMillis(500);
  private static final Duration ABORT_INTERVAL = Duration.ofMillis(500);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /** After this time, the agent serves the run while a slow stop or start goes on. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(3);

  /**
   * How long a run without a coordinator keeps other runs out. Exceeds the time in which a hung
   * coordinator is replaced, counted from the timeout of its connections.
   */
  private static final Duration COORDINATOR_RETURN_TIMEOUT = Duration.ofSeconds(45);

  private final AgentHost host;
  private final RunHost runHost;
  private final EndedRuns endedRuns;
  private final boolean isCleanup;
  private final ReportSender reportSender;
  private final ProcessSupervisor supervisor;
  private final ProcessFaults processFaults;
  private final MachineActuator actuator;
  private final FaultStateMachine faults;
  private final ReadWriteLock lifetimeLock = new ReentrantReadWriteLock();
  private volatile long lastContactMillis;
  private volatile long nextLogPollMillis = Long.MIN_VALUE;
  private volatile long nextFaultWatchMillis = Long.MIN_VALUE;
  private volatile @Nullable List<FaultStatus> finalFaults;

  /** Whether the last coordinator that attached resumes the run. Guarded by this object. */
  private boolean resumed;

  /** Whether the end is decided, so that no coordinator can attach. Guarded by this object. */
  private boolean ending;

  /**
   * Opens a run, finds its processes, and heals the faults that an earlier incarnation left.
   *
   * @param resume false if the run is opened only to be ended, so that nothing is restarted
   */
  ActiveRun(AgentHost host, RunHost runHost, EndedRuns endedRuns, boolean resume)
      throws IOException {
    this.host = host;
    this.runHost = runHost;
    this.endedRuns = endedRuns;
    isCleanup = !resume;
    reportSender = new ReportSender(host, this::getStatus);
    supervisor =
        new ProcessSupervisor(host, runHost, reportSender::queueLine, reportSender::requestReport);
    processFaults = new ProcessFaults(host, runHost, supervisor);
    if (!resume) {
      processFaults.disableRestarts();
    }
    actuator = new MachineActuator(runHost, processFaults, runHost.getNetworkFaults());
    faults =
        FaultStateMachine.recover(
            runHost.getUndoLog(), actuator, host::getClockMillis, host::mapConcurrently);
    host.awaitTask(() -> runUnlessEnded(this::recoverFaultsAndProcesses), RECOVERY_TIMEOUT);
    lastContactMillis = host.getClockMillis();
  }

  private void recoverFaultsAndProcesses() {
    List<Runnable> steps =
        List.of(
            faults::healRecoveredFaults, () -> processFaults.recoverProcesses(faults::isFaultOpen));
    var _ =
        host.mapConcurrently(
            steps,
            step -> {
              step.run();
              return step;
            });
  }

  RunAssignment getAssignment() {
    return runHost.getAssignment();
  }

  void acceptSecrets(Map<String, String> secrets) {
    runHost.acceptSecrets(getAssignment().withOptions(secrets));
  }

  Availability getAvailability() {
    if (reportSender.hasCoordinator()) {
      return Availability.IN_USE;
    }
    return host.getClockMillis() - lastContactMillis > COORDINATOR_RETURN_TIMEOUT.toMillis()
        ? Availability.AVAILABLE
        : Availability.AWAITING_COORDINATOR;
  }

  long getEpoch() {
    return faults.getEpoch();
  }

  boolean hasEnded() {
    return finalFaults != null;
  }

  /**
   * Makes {@code attachment} the run's coordinator. Without an epoch it may be a standby that is
   * cut off, so it displaces no connected coordinator, and leaves the run's epoch as it is.
   */
  synchronized AgentStatus attachCoordinator(Attachment attachment, OpenRun request)
      throws RequestFailedException {
    if (ending) {
      throw createEndedError();
    }
    CoordinatorLink link = attachment.link();
    if (attachment.epoch() > 0) {
      acceptEpoch(attachment.epoch());
    } else if (reportSender.hasCoordinator()) {
      rejectReplacedCoordinator(attachment);
    }
    resumed = attachment.resumesEndedRun();
    runHost.acceptSecrets(request.run());
    runHost.mergeRecorders(request.run().recorderAddresses());
    reportSender.setCoordinator(link, request.reportIntervalSeconds());
    return getStatus();
  }

  private void acceptEpoch(long epoch) {
    try {
      faults.acceptEpoch(epoch);
    } catch (IOException e) {
      LOGGER.warn("Epoch {} is not durable, so it can only heal: {}", epoch, e.toString());
    }
  }

  private void rejectReplacedCoordinator(Attachment attachment) throws RequestFailedException {
    if (attachment.epoch() > 0) {
      faults.rejectStaleEpoch(attachment.epoch());
    } else if (!reportSender.isCoordinator(attachment.link())) {
      throw new RequestFailedException(
          Reason.STALE_EPOCH,
          "Run %s has another coordinator, with epoch %d"
              .formatted(getAssignment().runId(), getEpoch()));
    }
  }

  private RequestFailedException createEndedError() {
    return new RequestFailedException(
        Reason.NOT_OPEN, "Run " + getAssignment().runId() + " has ended on this agent");
  }

  private AgentStatus getStatus() {
    return runHost.createStatus(supervisor.getStatuses(), faults.getActiveFaults());
  }

  @Nullable Object serveRequest(RunRequest<?> request, Attachment attachment) throws IOException {
    rejectReplacedCoordinator(attachment);
    if (request instanceof EndRun endRun) {
      return endRun(() -> decideEnd(endRun, attachment), endRun.deleteNodeData());
    }
    // It starts no process of the run, so the run's end does not wait for it.
    if (request instanceof AgentRequest.DelegatedCall call && !hasEnded()) {
      return runHost.executeCall(call);
    }
    lifetimeLock.readLock().lock();
    try {
      if (hasEnded()) {
        throw createEndedError();
      }
      rejectReplacedCoordinator(attachment); // A successor may have attached during the wait.
      return dispatchRequest(request, attachment.epoch());
    } finally {
      lifetimeLock.readLock().unlock();
    }
  }

  private @Nullable Object dispatchRequest(RunRequest<?> request, long epoch) throws IOException {
    return switch (request) {
      case AgentRequest.GetStatus _ -> getStatus();
      case AgentRequest.ReadLogs(var timeout) -> runHost.readRemainingLogs(timeout);
      case AgentRequest.StartProcess start -> supervisor.startProcess(start);
      case AgentRequest.MarkReady(var name, long pid) -> {
        supervisor.getProcess(name).markReady(pid);
        yield null;
      }
      case AgentRequest.SyncVolume(var name) -> {
        supervisor.getProcess(name).getControl().syncVolume();
        yield null;
      }
      case AgentRequest.CheckVolumeRelease(var name) -> checkVolumeRelease(name);
      case AgentRequest.AcknowledgeEvent(var name, long eventId) -> {
        supervisor.getProcess(name).acknowledgeEvent(eventId);
        yield null;
      }
      case AgentRequest.RequestReport _ -> {
        reportSender.requestReport();
        yield null;
      }
      case AgentRequest.PlaceRecorders(var addresses) -> {
        runHost.mergeRecorders(addresses);
        yield null;
      }
      case AgentRequest.PrepareFault(var fault) -> {
        loadFaultCodecs();
        actuator.prepareFault(fault);
        yield null;
      }
      case AgentRequest.ApplyFault(long faultId, var fault, var lease) -> {
        try {
          yield faults.applyFault(epoch, faultId, fault, lease.toMillis());
        } catch (IOException e) {
          throw new RequestFailedException(Reason.NOT_LOGGED, String.valueOf(e.getMessage()));
        }
      }
      case AgentRequest.HealFault(long faultId) -> {
        processFaults.cancelQueuedFault(faultId);
        yield faults.healFault(epoch > 0 ? epoch : getEpoch(), faultId);
      }
      case AgentRequest.HealAllFaults _ -> faults.healAllFaults("requested");
      case AgentRequest.SendToWorker(var name, var message) -> {
        supervisor.sendMessage(name, message);
        yield null;
      }
      case AgentRequest.SendToChecker(var name, var message) -> {
        supervisor.sendMessage(name, message);
        yield null;
      }
      case AgentRequest.StopProcess(var name, var timeout) -> {
        supervisor.stopProcess(name, timeout);
        yield null;
      }
      case EndRun _, AgentRequest.DelegatedCall _ ->
          throw new IllegalArgumentException(request + " is not served under the read lock");
    };
  }

  private @Nullable FaultStatus checkVolumeRelease(String name) throws IOException {
    SupervisedProcess process = supervisor.getProcess(name);
    ProcessControl control = process.getControl();
    synchronized (process) { // No heal may start the node meanwhile.
      return control.isAlive()
          ? null
          : control
              .getVolume()
              .findReleaseProblem()
              .map(problem -> FaultStatus.createLeftover(problem, control.formatHealCommand()))
              .orElse(null);
    }
  }

  /** Jackson builds each codec on its first use, which would delay the first fault. */
  private static void loadFaultCodecs() {
    var _ = Json.MAPPER.readerFor(AgentRequest.ApplyFault.class);
    var _ = Json.MAPPER.writerFor(UndoLog.Intent.class);
    var _ = Json.MAPPER.writerFor(FaultStatus.class);
  }

  void sendDueReport() {
    reportSender.sendDueReport();
  }

  void followLogs() {
    if (host.getClockMillis() >= nextLogPollMillis) {
      nextLogPollMillis = host.getClockMillis() + LOG_POLL_INTERVAL.toMillis();
      if (runHost.pollLogs()) {
        reportSender.requestReport();
      }
    }
  }

  /** Reports the faults that have lost their effect, and the nodes' new ports. */
  void watchFaults() {
    if (host.getClockMillis() >= nextFaultWatchMillis) {
      nextFaultWatchMillis = host.getClockMillis() + FAULT_WATCH_INTERVAL.toMillis();
      boolean havePortsChanged = actuator.network().updateUndeclaredPorts();
      if (faults.detectLostEffects() || havePortsChanged) {
        reportSender.requestReport();
      }
    }
  }

  void expireLeases() {
    faults.expireLeases(heal -> host.executeTask(() -> runUnlessEnded(heal)));
  }

  /** Reports exits, restarts recorders, and ends the run if no coordinator returns. */
  void superviseRun(Duration abandonTimeout) {
    runUnlessEnded(
        () -> {
          if (supervisor.superviseProcesses()) {
            reportSender.requestReport();
          }
        });
    if (reportSender.hasCoordinator()) {
      lastContactMillis = host.getClockMillis();
    } else if (host.getClockMillis() - lastContactMillis > abandonTimeout.toMillis()) {
      LOGGER.warn("No coordinator has been connected for {} s", abandonTimeout.toSeconds());
      interruptRun();
    }
  }

  private void runUnlessEnded(Runnable action) {
    // tryLock does not queue behind a waiting endRun(), so leases expire while a request delays it.
    if (lifetimeLock.readLock().tryLock()) {
      try {
        if (!hasEnded()) {
          action.run();
        }
      } finally {
        lifetimeLock.readLock().unlock();
      }
    }
  }

  /** Stops every process, and returns the delivery of the report that says so. */
  CompletableFuture<Void> interruptAndReport() {
    supervisor.listProcesses().forEach(SupervisedProcess::expectAgentExit);
    interruptRun();
    return reportSender.sendFinalReport();
  }

  /** Stops every process and keeps all files. Returns the faults that were active. */
  List<FaultStatus> interruptRun() {
    return endRun(
        () ->
            Optional.of(
                createEnd(
                    endedRuns
                        .findEnd(getAssignment().runId())
                        .map(RunEnd::kind)
                        .orElse(RunEnd.Kind.INTERRUPTED),
                    false,
                    null,
                    RunCompletion.UNFINISHED)),
        false);
  }

  /** Ends the run as it has ended elsewhere, unless it has been resumed since. */
  void adoptEnd(RunEnd end) {
    endRun(() -> Optional.of(end).filter(this::isOverruledBy), false);
  }

  private boolean isOverruledBy(RunEnd end) {
    return end.kind() != RunEnd.Kind.INTERRUPTED
        && (end.epoch() > getEpoch()
            || (!resumed && (end.epoch() == getEpoch() || end.kind() == RunEnd.Kind.FINISHED)));
  }

  private Optional<RunEnd> decideEnd(EndRun request, Attachment attachment)
      throws RequestFailedException {
    rejectReplacedCoordinator(attachment); // A successor may have attached during the wait.
    RunEnd.Kind kind;
    if (request.completion() != RunCompletion.UNFINISHED) {
      kind = RunEnd.Kind.FINISHED;
    } else if (attachment.epoch() > 0 || attachment.resumesEndedRun()) {
      kind = RunEnd.Kind.UNSEALED;
    } else {
      kind = RunEnd.Kind.INTERRUPTED;
    }
    return Optional.of(
        createEnd(kind, request.leaveNodesRunning(), request.status(), request.completion()));
  }

  private RunEnd createEnd(
      RunEnd.Kind kind,
      boolean leaveNodesRunning,
      @Nullable String status,
      RunCompletion completion) {
    return new RunEnd(
        getAssignment().runId(), getEpoch(), kind, leaveNodesRunning, status, completion);
  }

  /** Decides whether and how the run ends, while no coordinator can attach. */
  private interface EndDecision<E extends Exception> {
    Optional<RunEnd> decideEnd() throws E;
  }

  /** Ends the run once, and returns the statuses of the faults that were active. */
  private <E extends Exception> List<FaultStatus> endRun(
      EndDecision<E> decision, boolean deleteNodeData) throws E {
    lockForEnd(decision);
    try {
      List<FaultStatus> statuses = finalFaults;
      if (statuses == null) {
        Optional<RunEnd> end;
        synchronized (this) {
          end = decision.decideEnd();
          ending = end.isPresent();
        }
        if (end.isEmpty()) {
          return List.of();
        }
        LOGGER.info("Ending run {}", getAssignment().runId());
        RunCompletion completion = endedRuns.addEnd(end.get()).completion();
        if (end.get().kind() == RunEnd.Kind.FINISHED && !end.get().leaveNodesRunning()) {
          processFaults.abandonRemovals();
        }
        statuses = new ArrayList<>(healAndStop(!end.get().leaveNodesRunning(), deleteNodeData));
        releaseMachine(!end.get().leaveNodesRunning(), completion).ifPresent(statuses::add);
        if (completion != RunCompletion.UNFINISHED) {
          deleteWatermarks();
        }
        if (completion == RunCompletion.FINISHED) {
          applyRetention();
        }
        finalFaults = statuses;
      }
      return statuses;
    } finally {
      lifetimeLock.writeLock().unlock();
    }
  }

  /** Takes the write lock. A start command may hold the read lock for minutes, so it is killed. */
  private <E extends Exception> void lockForEnd(EndDecision<E> decision) throws E {
    Duration timeout = STOP_TIMEOUT;
    try {
      while (!lifetimeLock.writeLock().tryLock(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        if (stopsNodes(decision)) {
          supervisor.abortStarts();
          shortenFaultSteps();
        }
        timeout = ABORT_INTERVAL; // A queued heal starts the node again.
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      lifetimeLock.writeLock().lock();
    }
  }

  /** A hanging step must not outlast the coordinator's wait. A cleanup has the time for it. */
  private void shortenFaultSteps() {
    if (!isCleanup) {
      runHost.shortenFaultSteps();
    }
  }

  private synchronized <E extends Exception> boolean stopsNodes(EndDecision<E> decision) throws E {
    return !ending && decision.decideEnd().filter(end -> !end.leaveNodesRunning()).isPresent();
  }

  private List<FaultStatus> healAndStop(boolean stopNodes, boolean deleteNodeData) {
    if (stopNodes) {
      processFaults.disableRestarts();
    }
    if (faults.getActiveFaults().stream()
        .anyMatch(fault -> fault.state() == FaultStatus.State.STUCK)) {
      shortenFaultSteps();
    }
    List<FaultStatus> statuses = faults.healAllFaults("the run ended");
    supervisor.stopProcesses(Set.of(Role.WORKER), STOP_TIMEOUT);
    supervisor.stopProcesses(
        stopNodes
            ? Set.of(Role.CHECKER, Role.RECORDER, Role.NODE)
            : Set.of(Role.CHECKER, Role.RECORDER),
        STOP_TIMEOUT);
    if (stopNodes) {
      supervisor.killInitializationDaemons();
    }
    runHost.archiveNodes(supervisor.listNames(Set.of(Role.NODE)), stopNodes && deleteNodeData);
    return statuses;
  }

  private void deleteWatermarks() {
    try {
      runHost.deleteWatermarks();
    } catch (IOException e) {
      LOGGER.warn("Cannot delete the recorders' watermarks: {}", e.toString());
    }
  }

  private void applyRetention() {
    try {
      runHost.applyRetention();
    } catch (IOException e) {
      LOGGER.warn("Cannot apply retained-run-count: {}", e.toString());
    }
  }

  /** Returns the status of the volumes, if they remain. */
  private Optional<FaultStatus> releaseMachine(boolean areNodesStopped, RunCompletion completion) {
    reportSender.stopReports();
    boolean clean = !supervisor.hasLiveProcess() && faults.getActiveFaults().isEmpty();
    try {
      runHost.getNetworkFaults().removeAllRules();
    } catch (IOException e) {
      LOGGER.error("Cannot remove the run's firewall rules: {}", e.getMessage());
      clean = false;
    }
    Optional<FaultStatus> leftover =
        areNodesStopped || !supervisor.hasLiveProcess()
            ? runHost.releaseVolumes(completion == RunCompletion.UNFINISHED)
            : Optional.empty();
    try {
      runHost.releaseRun(!clean || leftover.isPresent());
    } catch (IOException e) {
      LOGGER.error("Cannot record the end of the run: {}", e.toString());
    }
    return leftover;
  }
}
