package io.isoproof.coordinator.fleet;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.FaultStatus.Interruption;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the coordinator knows about one agent, across its connections. Owned by the event loop. */
public final class AgentSession {
  public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(90);

  /** The reply to a restart follows a node's stop, which takes as long as its plugin allows. */
  private static final Duration FAULT_REQUEST_TIMEOUT = Duration.ofDays(1);

  /** How long reports that were created before a process started can still arrive. */
  private static final long STALE_REPORT_MILLIS = 5_000;

  /** A process that fails this often on one machine cannot run there. */
  private static final int MAX_FAILURE_COUNT = 3;

  /**
   * Neither can a process of the harness whose launch takes this long while its agent reports, as
   * on a hung disk.
   */
  private static final Duration LAUNCH_TIMEOUT = Duration.ofSeconds(60);

  private enum RunState {
    CLOSED,
    OPENING,
    OPEN
  }

  private record Refusals(int count, String lastReason) {}

  private record Exits(int count, ProcessEvent last) {}

  private final EventLoop loop;
  private final Map<String, ProcessStatus> processes = new HashMap<>();
  private final Map<String, Long> startMillisByProcess = new HashMap<>();
  private final Set<String> startingProcesses = new HashSet<>();
  private final Map<String, Exits> exitsByProcess = new HashMap<>();
  private final Map<String, Refusals> refusalsByProcess = new HashMap<>();

  /** By the running clock, each process's first unanswered request to start on this connection. */
  private final Map<String, Long> launchMillisByProcess = new HashMap<>();

  private final Throttle openThrottle;
  private AgentDescription description;
  private AgentConnection connection;
  private RunState runState = RunState.CLOSED;

  /** Increases when the connection or the epoch changes, which makes pending replies obsolete. */
  private int generation;

  /** The agent's clock minus the coordinator's, at the last report on this connection. */
  private OptionalLong reportOffsetMillis = OptionalLong.empty();

  private long reportAgeMillis;

  private long lastContactMillis;
  private long lastContactRunningMillis;

  /** When the last request that opened the run was sent, and the faults in its reply. */
  private long openRequestMillis = Long.MIN_VALUE;

  private List<FaultStatus> faultsAtOpening = List.of();
  private List<String> almostFullNodes = List.of();
  private Map<String, SortedSet<Integer>> undeclaredPorts = Map.of();
  private List<FaultStatus> reportedFaults = List.of();
  private boolean refusesRun;
  private boolean followsOtherCoordinator;
  private boolean hasEndedRun;
  private List<String> confirmedRecorderAddresses = List.of();

  AgentSession(EventLoop loop, AgentDescription description, AgentConnection connection) {
    this.loop = loop;
    this.description = description;
    this.connection = connection;
    openThrottle = loop.createThrottle(Duration.ofSeconds(2));
    recordContact();
  }

  /** Returns how long a connection waits for the reply to {@code request}. */
  public static Duration selectTimeout(AgentRequest<?> request) {
    return request instanceof AgentRequest.ApplyFault ? FAULT_REQUEST_TIMEOUT : REQUEST_TIMEOUT;
  }

  private void recordContact() {
    lastContactMillis = loop.getClockMillis();
    lastContactRunningMillis = loop.getRunningMillis();
  }

  void replaceConnection(AgentDescription newDescription, AgentConnection newConnection) {
    connection.close();
    description = newDescription;
    connection = newConnection;
    reportOffsetMillis = OptionalLong.empty();
    launchMillisByProcess.clear();
    invalidateOpenRun();
  }

  public void closeConnection() {
    connection.close();
  }

  /** Makes the next {@link #openRun} send its request again. */
  void invalidateOpenRun() {
    runState = RunState.CLOSED;
    generation++;
    followsOtherCoordinator = false;
    openThrottle.resetInterval();
  }

  public String getName() {
    return description.name();
  }

  public AgentDescription getDescription() {
    return description;
  }

  public boolean isConnected() {
    return connection.isOpen();
  }

  /** Returns whether the agent is connected and accepts the run's requests. */
  public boolean isReady() {
    return runState == RunState.OPEN && isConnected();
  }

  /** Returns whether the last attempt to open the run has failed. */
  public boolean refusesRun() {
    return refusesRun;
  }

  /** Returns whether the agent refuses the run because another coordinator has or had it. */
  public boolean knowsOtherCoordinator() {
    return hasEndedRun || followsOtherCoordinator();
  }

  /** Returns whether the agent served {@code runId} when it connected. */
  public boolean servesRun(String runId) {
    RunAssignment run = description.activeRun();
    return run != null && run.runId().equals(runId);
  }

  /** Returns whether the agent has refused the run on this connection, for another coordinator. */
  boolean followsOtherCoordinator() {
    return followsOtherCoordinator && isConnected();
  }

  public long getLastContactMillis() {
    return lastContactMillis;
  }

  /** As {@link #getLastContactMillis}, on {@link EventLoop#getRunningMillis}. */
  long getLastContactRunningMillis() {
    return lastContactRunningMillis;
  }

  /** Opens the run on the current connection, unless that is done or in progress. */
  void openRun(AgentRequest.OpenRun request, Consumer<Throwable> onFailure) {
    if (isReady()) {
      placeRecorders(request.run().recorderAddresses());
    }
    if (runState != RunState.CLOSED || !isConnected() || !openThrottle.tryAcquire()) {
      return;
    }
    runState = RunState.OPENING;
    long requestMillis = loop.getClockMillis();
    int requestGeneration = generation;
    loop.handleCompletion(
        sendRequest(request),
        status -> {
          if (generation == requestGeneration) {
            runState = RunState.OPEN;
            openRequestMillis = requestMillis;
            faultsAtOpening = status.activeFaults();
            refusesRun = false;
            hasEndedRun = false;
            followsOtherCoordinator = false;
            confirmedRecorderAddresses = request.run().recorderAddresses();
            processes.clear();
            updateStatus(status);
          }
        },
        error -> {
          if (generation == requestGeneration) {
            runState = RunState.CLOSED;
            refusesRun = true;
            hasEndedRun |= RequestFailedException.hasReason(error, Reason.RUN_ENDED);
            followsOtherCoordinator = RequestFailedException.hasReason(error, Reason.STALE_EPOCH);
            onFailure.accept(error);
          }
        });
  }

  /** Returns whether the run was opened after {@code sinceMillis}, and the fault was not active. */
  public boolean hasReopenedWithoutFault(long faultId, long sinceMillis) {
    return openRequestMillis > sinceMillis
        && faultsAtOpening.stream().noneMatch(fault -> fault.faultId() == faultId);
  }

  /** Returns what has removed the fault's effect, according to the last report. */
  public Optional<Interruption> findInterruption(long faultId) {
    return reportedFaults.stream()
        .filter(
            fault -> fault.faultId() == faultId && fault.state() == FaultStatus.State.INTERRUPTED)
        .map(
            fault ->
                Objects.requireNonNullElse(
                    fault.interruption(), new Interruption(fault.detail(), null)))
        .findFirst();
  }

  /** Returns the last known {@link AgentStatus#undeclaredPorts}. */
  public Map<String, SortedSet<Integer>> getUndeclaredPorts() {
    return undeclaredPorts;
  }

  /** Returns the last known {@link AgentStatus#almostFullNodes}. */
  public List<String> getAlmostFullNodes() {
    return almostFullNodes;
  }

  private void placeRecorders(List<String> addresses) {
    if (!addresses.equals(confirmedRecorderAddresses) && openThrottle.tryAcquire()) {
      loop.handleCompletion(
          sendRequest(new AgentRequest.PlaceRecorders(addresses)),
          _ -> confirmedRecorderAddresses = addresses,
          _ -> {});
    }
  }

  /** Returns the last known status of each process, even if the agent is now unreachable. */
  public Collection<ProcessStatus> getProcesses() {
    return Collections.unmodifiableCollection(processes.values());
  }

  public Optional<ProcessStatus> findProcess(String name) {
    return Optional.ofNullable(processes.get(name));
  }

  public boolean isRunning(String processName) {
    return isReady()
        && findProcess(processName)
            .filter(process -> process.state() == ProcessStatus.State.RUNNING)
            .isPresent();
  }

  /** Returns whether the process is neither running, nor starting, nor suspended by a fault. */
  public boolean needsStart(String processName) {
    ProcessStatus process = processes.get(processName);
    return isReady()
        && !startingProcesses.contains(processName)
        && (process == null
            || process.state() == ProcessStatus.State.EXITED
            || process.state() == ProcessStatus.State.STOPPED);
  }

  public void startProcess(AgentRequest.StartProcess request, Consumer<Throwable> onFailure) {
    startingProcesses.add(request.name());
    if (request.role() != Role.NODE) {
      launchMillisByProcess.putIfAbsent(request.name(), loop.getRunningMillis());
    }
    loop.handleCompletion(
        sendRequest(request),
        process -> {
          startingProcesses.remove(request.name());
          launchMillisByProcess.remove(request.name());
          refusalsByProcess.remove(request.name());
          processes.put(process.name(), process);
          startMillisByProcess.put(process.name(), loop.getClockMillis());
        },
        error -> {
          startingProcesses.remove(request.name());
          if (error instanceof RequestFailedException) {
            launchMillisByProcess.remove(request.name());
            refusalsByProcess.merge(
                request.name(),
                new Refusals(1, EventLoop.describeError(error)),
                (earlier, last) -> new Refusals(earlier.count() + 1, last.lastReason()));
          }
          onFailure.accept(error);
        });
  }

  /** Returns whether the agent is yet to answer a request to start a process of the harness. */
  public boolean isLaunching(String processName) {
    return launchMillisByProcess.containsKey(processName);
  }

  /**
   * Describes the last failure, if the process has repeatedly exited or been refused here, or its
   * launch hangs.
   */
  public Optional<String> findRepeatedFailure(String processName) {
    return Optional.ofNullable(refusalsByProcess.get(processName))
        .filter(refusals -> refusals.count() >= MAX_FAILURE_COUNT)
        .map(
            refusals ->
                "%s cannot start on %s: %s"
                    .formatted(processName, getName(), refusals.lastReason()))
        .or(
            () ->
                Optional.ofNullable(exitsByProcess.get(processName))
                    .filter(exits -> exits.count() >= MAX_FAILURE_COUNT)
                    .map(
                        exits ->
                            "%s exited unexpectedly on %s: %s"
                                .formatted(processName, getName(), exits.last().description())))
        .or(() -> findHungLaunch(processName));
  }

  private Optional<String> findHungLaunch(String processName) {
    return Optional.ofNullable(launchMillisByProcess.get(processName))
        .filter(millis -> lastContactRunningMillis - millis > LAUNCH_TIMEOUT.toMillis())
        .map(
            _ ->
                "%s cannot start on %s: its launch has taken over %ds"
                    .formatted(processName, getName(), LAUNCH_TIMEOUT.toSeconds()));
  }

  public <R> CompletableFuture<R> sendRequest(AgentRequest<R> request) {
    CompletableFuture<R> reply = connection.sendRequest(request);
    if (request instanceof AgentRequest.RunRequest<?> && runState == RunState.OPEN) {
      int requestGeneration = generation;
      loop.handleCompletion(reply, _ -> {}, error -> detectDetachment(error, requestGeneration));
    }
    return reply;
  }

  /** The reply to the next {@link #openRun} tells whether this coordinator can go on. */
  private void detectDetachment(Throwable error, int requestGeneration) {
    if (generation == requestGeneration
        && (RequestFailedException.hasReason(error, Reason.STALE_EPOCH)
            || RequestFailedException.hasReason(error, Reason.NOT_OPEN))) {
      invalidateOpenRun();
    }
  }

  /** Sends a request that the caller repeats until a report shows its effect. */
  public void postRequest(AgentRequest<?> request) {
    var _ = sendRequest(request);
  }

  /** Copies a run's file or directory {@code remotePath}, and returns the number of bytes. */
  public CompletableFuture<Long> fetchFiles(String runId, String remotePath, Path localPath) {
    return connection.fetchFiles(runId, remotePath, localPath);
  }

  /**
   * Returns how much longer the last report took to arrive than the one before it. A comparison
   * with earlier reports would accumulate the drift of the two monotonic clocks.
   */
  public long getReportAgeMillis() {
    return reportAgeMillis;
  }

  void processReport(CoordinatorRequest.Report report) {
    long offsetMillis = report.clockMillis() - loop.getClockMillis();
    reportAgeMillis = Math.max(0, reportOffsetMillis.orElse(offsetMillis) - offsetMillis);
    reportOffsetMillis = OptionalLong.of(offsetMillis);
    updateStatus(report.status());
  }

  private void updateStatus(AgentStatus status) {
    reportedFaults = status.activeFaults();
    undeclaredPorts = status.undeclaredPorts();
    almostFullNodes = status.almostFullNodes();
    recordContact();
    startMillisByProcess
        .values()
        .removeIf(startMillis -> startMillis < lastContactMillis - STALE_REPORT_MILLIS);
    for (ProcessStatus reported : status.processes()) {
      reported.events().stream()
          .filter(event -> event.kind().isUnrequestedExit())
          .forEach(
              event ->
                  exitsByProcess.merge(
                      reported.name(),
                      new Exits(1, event),
                      (known, _) ->
                          event.id() > known.last().id()
                              ? new Exits(known.count() + 1, event)
                              : known));
      if (reported.state() == ProcessStatus.State.RUNNING
          && !startingProcesses.contains(reported.name())) {
        launchMillisByProcess.remove(reported.name()); // It ended after its request had timed out.
      }
      // Reports arrive in order, so none is stale after one that has the started process.
      ProcessStatus current = processes.get(reported.name());
      if (current == null || current.pid() == reported.pid()) {
        startMillisByProcess.remove(reported.name());
      }
      if (!startMillisByProcess.containsKey(reported.name())) {
        processes.put(reported.name(), reported);
      }
    }
  }
}
