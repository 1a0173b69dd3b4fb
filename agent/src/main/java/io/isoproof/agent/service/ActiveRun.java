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
import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.transport.Json;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
  /** Stops every process and keeps all files. */
  static final EndRun STOP_ALL = new EndRun(false, false);

  private static final Logger LOGGER = LoggerFactory.getLogger(ActiveRun.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  /**
   * How long a run without a coordinator keeps other runs out. Exceeds the time in which a hung
   * coordinator is replaced, counted from the timeout of its connections.
   */
  private static final Duration COORDINATOR_RETURN_TIMEOUT = Duration.ofSeconds(45);

  private final AgentHost host;
  private final RunHost runHost;
  private final ReportSender reportSender;
  private final ProcessSupervisor supervisor;
  private final ProcessFaults processFaults;
  private final MachineActuator actuator;
  private final FaultStateMachine faults;
  private final ReadWriteLock lifetimeLock = new ReentrantReadWriteLock();
  private volatile long lastContactMillis;
  private volatile @Nullable List<FaultStatus> finalFaults;

  /**
   * Opens a run, finds its processes, and heals the faults that an earlier incarnation left.
   *
   * @param resume false if the run is opened only to be ended, so that nothing is restarted
   */
  ActiveRun(AgentHost host, RunHost runHost, boolean resume) throws IOException {
    this.host = host;
    this.runHost = runHost;
    reportSender = new ReportSender(host, this::getStatus);
    supervisor =
        new ProcessSupervisor(host, runHost, reportSender::queueLine, reportSender::requestReport);
    processFaults = new ProcessFaults(host, runHost, supervisor);
    if (!resume) {
      processFaults.disableRestarts();
    }
    actuator = new MachineActuator(processFaults, runHost.getNetworkFaults());
    faults = FaultStateMachine.recover(runHost.getUndoLog(), actuator, host::getClockMillis);
    lastContactMillis = host.getClockMillis();
  }

  RunAssignment getAssignment() {
    return runHost.getAssignment();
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

  synchronized AgentStatus attachCoordinator(CoordinatorLink link, OpenRun request) {
    try {
      faults.acceptEpoch(request.epoch());
    } catch (IOException e) {
      LOGGER.warn(
          "Epoch {} is not durable, so it can only heal: {}", request.epoch(), e.toString());
    }
    runHost.acceptSecrets(request.run());
    runHost.mergeRecorders(request.run().recorderAddresses());
    reportSender.setCoordinator(link, request.reportIntervalSeconds());
    return getStatus();
  }

  private AgentStatus getStatus() {
    return runHost.createStatus(supervisor.getStatuses(), faults.getActiveFaults());
  }

  @Nullable Object serveRequest(RunRequest<?> request, long epoch) throws IOException {
    faults.rejectStaleEpoch(epoch);
    if (request instanceof EndRun endRun) {
      return endRun(endRun);
    }
    // It starts no process of the run, so the run's end does not wait for it.
    if (request instanceof AgentRequest.DelegatedCall call && !hasEnded()) {
      return runHost.executeCall(call);
    }
    lifetimeLock.readLock().lock();
    try {
      if (hasEnded()) {
        throw new RequestFailedException(
            Reason.NOT_OPEN, "Run " + getAssignment().runId() + " has ended on this agent");
      }
      return dispatchRequest(request, epoch);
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
      case AgentRequest.HealFault(long faultId) -> faults.healFault(epoch, faultId);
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
    if (runHost.pollLogs()) {
      reportSender.requestReport();
    }
  }

  void expireLeases() {
    runUnlessEnded(faults::expireLeases);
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
      endRun(STOP_ALL);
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
  CompletableFuture<Void> interruptRun() {
    endRun(STOP_ALL);
    return reportSender.sendFinalReport();
  }

  /** Ends the run once, and returns the statuses of the faults that were active. */
  List<FaultStatus> endRun(EndRun request) {
    lifetimeLock.writeLock().lock();
    try {
      List<FaultStatus> statuses = finalFaults;
      if (statuses == null) {
        LOGGER.info("Ending run {}", getAssignment().runId());
        statuses = healAndStop(request);
        releaseMachine();
        finalFaults = statuses;
      }
      return statuses;
    } finally {
      lifetimeLock.writeLock().unlock();
    }
  }

  private List<FaultStatus> healAndStop(EndRun request) {
    boolean stopNodes = !request.leaveNodesRunning();
    if (stopNodes) {
      processFaults.disableRestarts();
    }
    List<FaultStatus> statuses = faults.healAllFaults("the run ended");
    supervisor.stopProcesses(Set.of(Role.WORKER), STOP_TIMEOUT);
    supervisor.stopProcesses(
        stopNodes
            ? Set.of(Role.CHECKER, Role.RECORDER, Role.NODE)
            : Set.of(Role.CHECKER, Role.RECORDER),
        STOP_TIMEOUT);
    runHost.archiveNodes(
        supervisor.listNames(Set.of(Role.NODE)), stopNodes && request.deleteNodeData());
    return statuses;
  }

  private void releaseMachine() {
    reportSender.stopReports();
    boolean clean = !supervisor.hasLiveProcess() && faults.getActiveFaults().isEmpty();
    try {
      runHost.getNetworkFaults().removeAllRules();
    } catch (IOException e) {
      LOGGER.error("Cannot remove the run's firewall rules: {}", e.getMessage());
      clean = false;
    }
    try {
      runHost.releaseRun(!clean);
    } catch (IOException e) {
      LOGGER.error("Cannot record the end of the run: {}", e.toString());
    }
  }
}
