package io.isoproof.agent.service;

import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.fault.StaleEpochException;
import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentDescription.Availability;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.AgentRequest.OpenRun;
import io.isoproof.agent.protocol.AgentStatus;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.agent.protocol.RunFile;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of coordinators. Admits one run at a time, and confines each connection to
 * the run that it opened. Checks a coordinator's epoch before it acts on its request. Thread-safe,
 * and deterministic if one thread makes all calls.
 */
public final class AgentService {
  /**
   * The part of an agent's configuration that its logic depends on.
   *
   * @param abandonTimeout how long a run continues without any coordinator
   */
  public record Settings(String name, List<Role> roles, Duration abandonTimeout) {}

  private record Binding(ActiveRun run, ActiveRun.Attachment attachment) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(AgentService.class);

  private final Settings settings;
  private final AgentHost host;
  private final EndedRuns endedRuns;
  private final Map<CoordinatorLink, Binding> bindings = new ConcurrentHashMap<>();
  private volatile @Nullable ActiveRun latestRun;
  private boolean closed;

  public AgentService(Settings settings, AgentHost host) {
    this.settings = settings;
    this.host = host;
    endedRuns = new EndedRuns(host);
  }

  /** Heals and stops what is left of a stored run, and returns the faults that remain stuck. */
  public static List<FaultStatus> cleanUpRun(AgentHost host, String runId) throws IOException {
    EndedRuns endedRuns = new EndedRuns(host);
    endedRuns.recoverEnds();
    return cleanUpRun(host, endedRuns, runId);
  }

  private static List<FaultStatus> cleanUpRun(AgentHost host, EndedRuns endedRuns, String runId)
      throws IOException {
    return new ActiveRun(host, host.reopenRun(runId), endedRuns, false).interruptRun();
  }

  /** Continues the run that an earlier incarnation served, if any. */
  public synchronized void recoverRun() throws IOException {
    endedRuns.recoverEnds();
    for (AgentHost.StoredRun stored : host.listStoredRuns()) {
      if (!stored.ended() && latestRun == null) {
        LOGGER.info("Recovering run {}", stored.runId());
        // The earlier incarnation may have died after it had stored the run's end.
        Optional<RunEnd> end =
            endedRuns
                .findEnd(stored.runId())
                .filter(found -> found.kind() != RunEnd.Kind.INTERRUPTED);
        ActiveRun run =
            new ActiveRun(
                host,
                host.reopenRun(stored.runId()),
                endedRuns,
                end.map(RunEnd::leaveNodesRunning).orElse(true));
        end.ifPresent(run::adoptEnd);
        latestRun = run;
      }
    }
  }

  /**
   * Returns the tasks to run about ten times a second: lease expiry, process supervision, rules,
   * logs and reports. On threads of their own, one that waits for a process does not delay the
   * others.
   */
  public List<Runnable> listPeriodicTasks() {
    return List.of(
        () -> findActiveRun().ifPresent(ActiveRun::expireLeases),
        () -> {
          findActiveRun().ifPresent(run -> run.superviseRun(settings.abandonTimeout()));
          endedRuns.retryWrite();
        },
        () -> findActiveRun().ifPresent(ActiveRun::watchFaults),
        () -> findActiveRun().ifPresent(ActiveRun::followLogs),
        () -> findActiveRun().ifPresent(ActiveRun::sendDueReport));
  }

  private Optional<ActiveRun> findActiveRun() {
    return Optional.ofNullable(latestRun).filter(run -> !run.hasEnded());
  }

  private Optional<ActiveRun> findActiveRun(String runId) {
    return findActiveRun().filter(run -> run.getAssignment().runId().equals(runId));
  }

  public AgentDescription describeAgent(CoordinatorLink link) throws IOException {
    Optional<ActiveRun> run = findActiveRun();
    return host.describeMachine(
        link.getLocalHost(),
        run.map(ActiveRun::getAssignment).orElse(null),
        run.map(ActiveRun::getEpoch).orElse(0L),
        run.map(ActiveRun::getAvailability).orElse(Availability.AVAILABLE));
  }

  /**
   * Returns the reply to {@code request}.
   *
   * @throws RequestFailedException if the request is refused for a reason that senders act on
   */
  public @Nullable Object handleRequest(CoordinatorLink link, AgentRequest<?> request)
      throws IOException {
    try {
      return switch (request) {
        case AgentRequest.Describe _ -> describeAgent(link);
        case AgentRequest.Ping _ -> null;
        case AgentRequest.CellRequest<?> _ ->
            throw new IllegalArgumentException(
                request + " is served by the agent's CellMembership");
        case OpenRun openRun -> openRun(link, openRun);
        case AgentRequest.GetRunEnd(String runId) ->
            endedRuns
                .findEnd(runId)
                .filter(
                    end -> end.kind() != RunEnd.Kind.INTERRUPTED || findActiveRun(runId).isEmpty())
                .orElse(null);
        case AgentRequest.AdoptRunEnd(RunEnd end) -> {
          findActiveRun(end.runId()).ifPresent(run -> run.adoptEnd(end));
          yield null;
        }
        case AgentRequest.CleanUpRun cleanUp -> serveCleanUp(link, cleanUp);
        case AgentRequest.ListFiles list -> {
          checkFileAccess(link, list.runId(), list.path());
          yield listFiles(list);
        }
        case AgentRequest.ReadFile read -> {
          checkFileAccess(link, read.runId(), read.path());
          rejectUnredactedLog(findActiveRun(read.runId()).orElse(null), read.path());
          yield host.readFile(read);
        }
        case AgentRequest.RunRequest<?> runRequest -> serveRunRequest(link, runRequest);
      };
    } catch (StaleEpochException e) {
      throw new RequestFailedException(Reason.STALE_EPOCH, String.valueOf(e.getMessage()));
    }
  }

  private @Nullable Object serveRunRequest(CoordinatorLink link, AgentRequest.RunRequest<?> request)
      throws IOException {
    Binding binding = bindings.get(link);
    if (binding == null) {
      throw new RequestFailedException(
          Reason.NOT_OPEN, request.getClass().getSimpleName() + " needs a preceding OpenRun");
    }
    // Any agent takes over the check if no other checker is left.
    if (request instanceof AgentRequest.StartProcess start
        && start.role() != Role.CHECKER
        && !settings
            .roles()
            .contains(
                start instanceof AgentRequest.StartWorker worker && worker.isReader()
                    ? Role.NODE
                    : start.role())) {
      throw new IOException(
          "Agent %s allows the roles %s, not %s"
              .formatted(settings.name(), settings.roles(), start.role()));
    }
    return binding.run().serveRequest(request, binding.attachment());
  }

  private synchronized AgentStatus openRun(CoordinatorLink link, OpenRun request)
      throws IOException {
    if (closed) {
      throw new IOException("Agent " + settings.name() + " is shutting down");
    }
    String runId = request.run().runId();
    ActiveRun run = findActiveRun(runId).orElse(null);
    if (run == null) {
      rejectEndedRun(request);
      rejectOtherRun(runId);
      findActiveRun().ifPresent(ActiveRun::interruptRun);
      run = startRun(request.run());
      latestRun = run;
    }
    // Requests are served concurrently, so one without an epoch can follow its successor.
    Binding previous = bindings.get(link);
    long epoch =
        request.epoch() == 0 && previous != null && previous.run().equals(run)
            ? previous.attachment().epoch()
            : request.epoch();
    ActiveRun.Attachment attachment =
        new ActiveRun.Attachment(link, epoch, request.resumesEndedRun());
    AgentStatus status = run.attachCoordinator(attachment, request);
    bindings.keySet().removeIf(other -> !other.isOpen());
    bindings.put(link, new Binding(run, attachment));
    return status;
  }

  private void rejectEndedRun(OpenRun request) throws RequestFailedException {
    RunEnd end = endedRuns.findEnd(request.run().runId()).orElse(null);
    if (end != null && !end.admits(request)) {
      // The sender of a finished run is to ask for its outcome, and not to wait for a successor.
      boolean isReplaced =
          end.kind() != RunEnd.Kind.FINISHED
              && request.epoch() > 0
              && request.epoch() < end.epoch();
      throw new RequestFailedException(
          isReplaced ? Reason.STALE_EPOCH : Reason.RUN_ENDED,
          "Run %s has ended on agent %s, with epoch %d"
              .formatted(end.runId(), settings.name(), end.epoch()));
    }
  }

  /** Fails if the agent may not be assigned to run {@code runId}, as it has ended or is busy. */
  public void rejectAssignment(String runId) throws RequestFailedException {
    if (hasCoordinatorEnded(runId)) {
      throw new RequestFailedException(
          Reason.RUN_ENDED, "Run %s has ended on agent %s".formatted(runId, settings.name()));
    }
    rejectOtherRun(runId);
  }

  /**
   * Fails if a run other than {@code runId} is active, and has a coordinator or may get one back.
   */
  private void rejectOtherRun(String runId) throws RequestFailedException {
    ActiveRun run = findActiveRun().orElse(null);
    if (run != null
        && !run.getAssignment().runId().equals(runId)
        && run.getAvailability() != Availability.AVAILABLE) {
      throw new RequestFailedException(
          Reason.BUSY,
          "Agent %s is serving run %s. End that run with 'isoproof stop' or 'isoproof heal'"
              .formatted(settings.name(), run.getAssignment().runId()));
    }
  }

  /** Heals and stops what is left of run {@code runId}, and returns the statuses of its faults. */
  public synchronized List<FaultStatus> stopRun(String runId, Map<String, String> secrets)
      throws IOException {
    Optional<ActiveRun> run = findActiveRun(runId);
    if (run.isPresent()) {
      run.get().acceptSecrets(secrets);
      return run.get().interruptRun();
    }
    return cleanUpStoredRun(runId, secrets);
  }

  private List<FaultStatus> cleanUpStoredRun(String runId, Map<String, String> secrets)
      throws IOException {
    if (!isStored(runId)) {
      return List.of();
    }
    RunHost runHost = host.reopenRun(runId);
    runHost.acceptSecrets(runHost.getAssignment().withOptions(secrets));
    return new ActiveRun(host, runHost, endedRuns, false).interruptRun();
  }

  private synchronized @Nullable Object serveCleanUp(
      CoordinatorLink link, AgentRequest.CleanUpRun request) throws IOException {
    String runId = request.run().runId();
    if (findActiveRun(runId).isPresent()) {
      rejectEndingRun(runId);
      openRun(link, new OpenRun(request.run(), 0, 1, true));
      return serveRunRequest(link, new AgentRequest.EndRun(request.leaveNodesRunning(), false));
    }
    // A coordinator that returns must not continue the run.
    endedRuns
        .findEnd(runId)
        .filter(end -> end.kind() == RunEnd.Kind.INTERRUPTED)
        .ifPresent(end -> endedRuns.addEnd(end.withKind(RunEnd.Kind.UNSEALED)));
    return request.leaveNodesRunning()
        ? List.of()
        : cleanUpStoredRun(runId, request.run().cluster().options());
  }

  private boolean isStored(String runId) throws IOException {
    return host.listStoredRuns().stream().anyMatch(stored -> stored.runId().equals(runId));
  }

  /** Fails if a coordinator has ended the active run {@code runId}, and that end is in progress. */
  private void rejectEndingRun(String runId) throws RequestFailedException {
    if (hasCoordinatorEnded(runId)) {
      throw new RequestFailedException(
          Reason.RUN_ENDING, "Agent %s is still ending run %s".formatted(settings.name(), runId));
    }
  }

  private boolean hasCoordinatorEnded(String runId) {
    return endedRuns
        .findEnd(runId)
        .filter(end -> end.kind() != RunEnd.Kind.INTERRUPTED)
        .isPresent();
  }

  private ActiveRun startRun(RunAssignment assignment) throws IOException {
    for (AgentHost.StoredRun earlier : host.listStoredRuns()) {
      if (!earlier.runId().equals(assignment.runId())) {
        // Nodes that it left running would occupy the ports.
        rejectStuckFaults(earlier.runId(), cleanUpRun(host, endedRuns, earlier.runId()));
      }
    }
    LOGGER.info("Opening run {}", assignment.runId());
    endedRuns.recordOpening(assignment.runId());
    return new ActiveRun(host, host.createRun(assignment), endedRuns, true);
  }

  /** A fault of an earlier run would affect the next one, whose log does not have it. */
  private static void rejectStuckFaults(String runId, List<FaultStatus> faults) throws IOException {
    for (FaultStatus fault : faults) {
      if (fault.state() == FaultStatus.State.STUCK && !fault.describesLeftover()) {
        throw new IOException(
            "Fault %d of run %s is stuck: %s. Undo it with: %s"
                .formatted(fault.faultId(), runId, fault.detail(), fault.undoCommand()));
      }
    }
  }

  /**
   * Allows the connection's own run, or any run while the agent and the connection have none. A
   * root opens no run, and may always read the files of a cell's coordinator.
   */
  private void checkFileAccess(CoordinatorLink link, String runId, String path) throws IOException {
    if (Path.of(path).normalize().startsWith(CoordinatorState.DIRECTORY)) {
      return;
    }
    Binding binding = bindings.get(link);
    ActiveRun active = findActiveRun().orElse(null);
    boolean ownRun = binding != null && binding.run().getAssignment().runId().equals(runId);
    boolean connectionHasRun = binding != null && !binding.run().hasEnded();
    if (!ownRun
        && active != null
        && (connectionHasRun || active.getAssignment().runId().equals(runId))) {
      throw new RequestFailedException(
          Reason.NOT_OPEN,
          "This connection has not opened run %s, and run %s is still open here. If its coordinator has exited, run 'isoproof heal' first"
              .formatted(runId, active.getAssignment().runId()));
    }
  }

  private List<RunFile> listFiles(AgentRequest.ListFiles request) throws IOException {
    // Precedes the listing, because redaction changes the files' sizes.
    ActiveRun activeRun = findActiveRun(request.runId()).orElse(null);
    List<RunFile> files = host.listFiles(request);
    for (RunFile file : files) {
      rejectUnredactedLog(activeRun, file.path());
    }
    return files;
  }

  /** Fails if {@code path} is the output of a node of {@code activeRun}, or a copy of its log. */
  private void rejectUnredactedLog(@Nullable ActiveRun activeRun, String path)
      throws RequestFailedException {
    if (activeRun == null) {
      return;
    }
    RunAssignment run = activeRun.getAssignment();
    String normalizedPath = Path.of(path).normalize().toString();
    if (run.cluster().nodes().stream()
        .anyMatch(node -> normalizedPath.startsWith("logs/" + node.name() + "."))) {
      rejectEndingRun(run.runId());
      throw new RequestFailedException(
          "%s is not redacted until run %s ends on agent %s"
              .formatted(path, run.runId(), settings.name()));
    }
  }

  /**
   * Ends the active run, keeps its files, and admits no other.
   *
   * @return completes when the coordinator has learned how the run's nodes ended
   */
  public synchronized CompletableFuture<Void> close() {
    closed = true;
    return findActiveRun()
        .map(ActiveRun::interruptAndReport)
        .orElse(CompletableFuture.completedFuture(null));
  }
}
