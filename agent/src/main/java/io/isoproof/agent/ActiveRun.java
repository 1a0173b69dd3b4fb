package io.isoproof.agent;

import io.isoproof.agent.fault.FaultStateMachine;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.UndoLog;
import io.isoproof.agent.network.Network;
import io.isoproof.agent.os.CpuTimes;
import io.isoproof.agent.process.PluginSettings;
import io.isoproof.agent.process.ProcessFaults;
import io.isoproof.agent.process.ProcessSupervisor;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentRequest.EndRun;
import io.isoproof.agent.protocol.AgentRequest.OpenRun;
import io.isoproof.agent.protocol.AgentRequest.RunRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.transport.Connection;
import io.isoproof.transport.Json;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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
  /** Stops every process and keeps all files. */
  static final EndRun STOP_ALL = new EndRun(false, false);

  private static final Logger LOGGER = LoggerFactory.getLogger(ActiveRun.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final AgentConfiguration configuration;
  private final PluginSettings settings;
  private final ReportSender reportSender = new ReportSender();
  private final Network network;
  private final ProcessSupervisor supervisor;
  private final ProcessFaults processFaults;
  private final MachineActuator actuator;
  private final FaultStateMachine faults;
  private final ReadWriteLock lifetimeLock = new ReentrantReadWriteLock();
  private volatile long lastContactNanos = System.nanoTime();
  private volatile @Nullable List<FaultStatus> finalFaults;

  /**
   * Opens a run, finds its processes, and heals the faults that an earlier incarnation left.
   *
   * @param resume false if the run is opened only to be ended, so that nothing is restarted
   */
  ActiveRun(AgentConfiguration configuration, PluginSettings settings, boolean resume)
      throws IOException {
    this.configuration = configuration;
    this.settings = settings;
    network = Network.open(configuration, getAssignment(), settings.getPortCount());
    supervisor = new ProcessSupervisor(configuration, settings, network, reportSender::queueLine);
    processFaults = new ProcessFaults(supervisor);
    if (!resume) {
      processFaults.disableRestarts();
    }
    actuator = new MachineActuator(processFaults, network);
    faults =
        FaultStateMachine.recover(
            new FileUndoLog(createSavedRun(false).resolveStateDirectory()),
            actuator,
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    Thread.startVirtualThread(() -> reportSender.sendReports(this::getStatus));
  }

  /** Stops what is left of {@code saved}, and returns the faults that remain stuck. */
  static List<FaultStatus> cleanUp(SavedRun saved) throws IOException {
    PluginSettings settings =
        new PluginSettings(saved.configuration(), saved.run(), saved.usesSecrets());
    return new ActiveRun(saved.configuration(), settings, false).end(STOP_ALL);
  }

  private SavedRun createSavedRun(boolean ended) {
    return new SavedRun(configuration, getAssignment(), settings.usesSecrets(), ended);
  }

  RunAssignment getAssignment() {
    return settings.getPublicAssignment();
  }

  long getEpoch() {
    return faults.getEpoch();
  }

  boolean hasEnded() {
    return finalFaults != null;
  }

  synchronized AgentStatus attachCoordinator(Connection connection, OpenRun request) {
    try {
      faults.acceptEpoch(request.epoch());
    } catch (IOException e) {
      LOGGER.warn(
          "Epoch {} is not durable, so it can only heal: {}", request.epoch(), e.toString());
    }
    settings.acceptSecrets(request.run());
    reportSender.setCoordinator(connection, request.reportIntervalSeconds());
    return getStatus();
  }

  private AgentStatus getStatus() {
    long freeDiskBytes = new File(configuration.directory()).getUsableSpace();
    return new AgentStatus(
        supervisor.getStatuses(),
        faults.getActiveFaults(),
        freeDiskBytes,
        CpuTimes.readMachineTimes());
  }

  @Nullable Object serveRequest(RunRequest<?> request, long epoch) throws IOException {
    faults.rejectStaleEpoch(epoch);
    if (request instanceof EndRun endRun) {
      return end(endRun);
    }
    lifetimeLock.readLock().lock();
    try {
      if (hasEnded()) {
        throw new IOException("Run " + getAssignment().runId() + " has ended on this agent");
      }
      return dispatchRequest(request, epoch);
    } finally {
      lifetimeLock.readLock().unlock();
    }
  }

  private @Nullable Object dispatchRequest(RunRequest<?> request, long epoch) throws IOException {
    return switch (request) {
      case AgentRequest.GetStatus _ -> getStatus();
      case AgentRequest.StartProcess start -> supervisor.startProcess(start);
      case AgentRequest.PrepareFault(var fault) -> {
        loadFaultCodecs();
        actuator.prepareFault(fault);
        yield null;
      }
      case AgentRequest.ApplyFault(long faultId, var fault, var lease) ->
          faults.applyFault(epoch, faultId, fault, lease.toMillis());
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
      case EndRun _ -> throw new IllegalArgumentException("EndRun needs the write lock");
    };
  }

  /** Jackson builds each codec on its first use, which would delay the first fault. */
  private static void loadFaultCodecs() {
    var _ = Json.MAPPER.readerFor(AgentRequest.ApplyFault.class);
    var _ = Json.MAPPER.writerFor(UndoLog.Intent.class);
    var _ = Json.MAPPER.writerFor(FaultStatus.class);
  }

  void expireLeases() {
    runUnlessEnded(faults::expireLeases);
  }

  /** Reports exits, restarts recorders, and ends the run if no coordinator returns. */
  void superviseRun() {
    runUnlessEnded(
        () -> {
          if (supervisor.superviseProcesses()) {
            reportSender.requestReport();
          }
        });
    int timeoutSeconds = configuration.abandonTimeoutSeconds();
    if (reportSender.hasCoordinator()) {
      lastContactNanos = System.nanoTime();
    } else if (System.nanoTime() - lastContactNanos > TimeUnit.SECONDS.toNanos(timeoutSeconds)) {
      LOGGER.warn("No coordinator has been connected for {} s", timeoutSeconds);
      end(STOP_ALL);
    }
  }

  private void runUnlessEnded(Runnable action) {
    // tryLock does not queue behind a waiting end(), so leases expire while a request delays it.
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

  /** Ends the run once, and returns the statuses of the faults that were active. */
  List<FaultStatus> end(EndRun request) {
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
    supervisor.archiveNodes(stopNodes && request.deleteNodeData());
    if (!stopNodes) {
      try {
        network.retainLinks();
      } catch (IOException e) {
        LOGGER.warn("The nodes lose their addresses when this agent exits: {}", e.getMessage());
      }
    }
    return statuses;
  }

  private void releaseMachine() {
    reportSender.stop();
    SavedRun saved = createSavedRun(true);
    boolean clean = !supervisor.hasLiveProcess() && faults.getActiveFaults().isEmpty();
    try {
      network.removeAllRules();
    } catch (IOException e) {
      LOGGER.error("Cannot remove the run's firewall rules: {}", e.getMessage());
      clean = false;
    }
    try {
      if (clean) {
        saved.deleteFile();
      } else {
        saved.writeFile();
      }
    } catch (IOException e) {
      LOGGER.error("Cannot record the end of the run: {}", e.toString());
    }
  }
}
