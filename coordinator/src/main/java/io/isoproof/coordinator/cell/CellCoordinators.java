package io.isoproof.coordinator.cell;

import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.PluginOption;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a coordinator running on one of a cell's machines. Any of them can resume the cell, and
 * only the cell's own fencing decides which coordinator runs it. Owned by the event loop.
 */
final class CellCoordinators {
  /** The most starts in a row that neither advance the cell nor are refused by their machine. */
  private static final int MAX_START_COUNT = 8;

  /** For each of those starts, so that the next does not meet the same temporary failure. */
  private static final Duration START_DELAY = Duration.ofSeconds(3);

  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(2);
  private static final int STOP_RELAY_COUNT = 3;

  private static final Comparator<RunStatus> PROGRESS_ORDER =
      Comparator.comparing(RunStatus::phase)
          .thenComparingLong(status -> Math.min(status.elapsedMillis(), status.durationMillis()));

  private final EventLoop loop;
  private final Fleet fleet;
  private final CoordinatorHost host;
  private final Cell cell;
  private final CellDirectory directory;
  private final Consumer<String> messageSink;
  private final Throttle announcementThrottle;

  /** One for each agent of the cell: first the planned coordinator, and then its standby. */
  private final List<RemoteCoordinator> coordinators;

  /** Whether this process is {@code isoproof heal}, for which no earlier failure is final. */
  private final boolean resumesUnsealedRun;

  private final Map<RemoteCoordinator, Integer> startCountsSinceProgress = new HashMap<>();
  private @Nullable RunStatus furthestStatus;
  private @Nullable RemoteCoordinator lastResumed;
  private long lastStartMillis;
  private int highestEpoch;
  private int nextRelayIndex;

  CellCoordinators(
      EventLoop loop,
      Fleet fleet,
      CoordinatorHost host,
      Cell cell,
      CellDirectory directory,
      Consumer<String> messageSink) {
    this.loop = loop;
    this.fleet = fleet;
    this.host = host;
    this.cell = cell;
    this.directory = directory;
    this.messageSink = messageSink;
    announcementThrottle = loop.createThrottle(ANNOUNCEMENT_INTERVAL);
    coordinators =
        Stream.concat(
                cell.coordinators().stream().map(Placement.Location::agent), cell.agents().stream())
            .distinct()
            .map(agent -> new RemoteCoordinator(loop, fleet, host, cell, agent, messageSink))
            .toList();
    resumesUnsealedRun = host.isFinishRequested();
  }

  /** Returns the planned coordinators and their replacements. */
  List<RemoteCoordinator> listUsed() {
    return coordinators.stream().filter(RemoteCoordinator::isUsed).toList();
  }

  void pollStates() {
    coordinators.forEach(RemoteCoordinator::pollState);
    if (listUsed().size() > cell.coordinators().size() && announcementThrottle.tryAcquire()) {
      announceAddresses();
    }
  }

  /** Notes the cell's latest {@code status}, which has no outcome. */
  void recordStatus(RunStatus status) {
    highestEpoch = Math.max(highestEpoch, status.epoch());
    if (status.epoch() > 0
        && (furthestStatus == null || PROGRESS_ORDER.compare(status, furthestStatus) > 0)) {
      furthestStatus = status;
      startCountsSinceProgress.clear();
    }
  }

  /** Asks the active coordinator to end the workload: directly, and through a few agents. */
  void requestStop(boolean byUser) {
    listUsed()
        .forEach(
            coordinator ->
                coordinator.sendDirectRequest(new StatusRequest.StopCell(cell.runId(), byUser)));
    List<AgentSession> agents = listConnectedAgents();
    for (int count = 0; count < Math.min(STOP_RELAY_COUNT, agents.size()); count++) {
      nextRelayIndex = (nextRelayIndex + 1) % agents.size();
      agents.get(nextRelayIndex).postRequest(new AgentRequest.RelayStop(cell.runId(), byUser));
    }
  }

  boolean hasLiveCoordinator() {
    return coordinators.stream()
        .anyMatch(coordinator -> coordinator.isAlive() && !isIdle(coordinator));
  }

  /** Returns false if no coordinator runs the cell, and none can be started now or later. */
  boolean ensureCoordinator() {
    if (hasLiveCoordinator()) {
      return true;
    }
    RemoteCoordinator first = coordinators.getFirst();
    if (coordinators.stream().noneMatch(RemoteCoordinator::hasStarted)
        && startCountsSinceProgress.isEmpty()
        && highestEpoch == 0) {
      if (host.isStopRequested() && first.hasState()) {
        return false;
      }
      if (first.canStart()) {
        startNewCell();
        return true;
      }
    }
    return coordinators.stream().noneMatch(this::hasEndedCell) && resumeCell();
  }

  /** A standby that has not learned the placement does not take over. */
  private boolean isIdle(RemoteCoordinator coordinator) {
    return coordinators.indexOf(coordinator) == 1
        && coordinator.hasState()
        && coordinator.findPlacement().isEmpty();
  }

  /**
   * Returns whether the outcome of {@code coordinator} tells only that its machine cannot run the
   * cell. If the first coordinator refuses a cell that has not started, that refuses the test.
   */
  boolean hasRefused(RemoteCoordinator coordinator) {
    return coordinator
            .findStatus()
            .filter(status -> status.epoch() == 0)
            .map(RunStatus::outcome)
            .filter(outcome -> outcome.kind() == RunOutcome.Kind.BAD_INPUT)
            .isPresent()
        && (highestEpoch > 0 || coordinators.indexOf(coordinator) > 0);
  }

  /** Returns whether another coordinator would only repeat the failure of {@code coordinator}. */
  private boolean hasEndedCell(RemoteCoordinator coordinator) {
    RunOutcome outcome = coordinator.findFinalOutcome().orElse(null);
    if (outcome == null || hasRefused(coordinator) || isIdle(coordinator)) {
      return false;
    }
    boolean isLatest =
        (coordinator.equals(lastResumed) && coordinator.hasNewStatus())
            || (!resumesUnsealedRun
                && coordinator.findStatus().orElseThrow().epoch() >= highestEpoch);
    return outcome.kind() == RunOutcome.Kind.BAD_INPUT || (outcome.needsHeal() && isLatest);
  }

  private void startNewCell() {
    for (int index = 0; index < cell.coordinators().size(); index++) {
      if (coordinators.get(index).canStart()) {
        startCoordinator(coordinators.get(index), directory.createFirstManifest(index));
      }
    }
  }

  /** The coordinator that resumes a sealed history checks it again, for results that were lost. */
  private boolean resumeCell() {
    List<RemoteCoordinator> candidates =
        coordinators.stream()
            .filter(coordinator -> !(hasRefused(coordinator) && coordinator.hasNewStatus()))
            .toList();
    int startCount = candidates.stream().mapToInt(this::getStartCount).sum();
    if (startCount >= MAX_START_COUNT || !directory.hasPlacement()) {
      return false;
    }
    RemoteCoordinator next =
        candidates.stream()
            .filter(RemoteCoordinator::canStart)
            .min(
                Comparator.comparingInt(this::getStartCount)
                    .thenComparing(coordinator -> !coordinator.isUsed())
                    .thenComparing(coordinator -> coordinator.hasRole(Role.NODE))
                    .thenComparing(coordinator -> coordinator.hasRole(Role.RECORDER)))
            .orElse(null);
    if (next == null) {
      return candidates.stream().anyMatch(RemoteCoordinator::mayBecomeStartable);
    }
    if (loop.getClockMillis() >= lastStartMillis + startCount * START_DELAY.toMillis()) {
      String address = next.findAddress().orElseThrow();
      messageSink.accept("starting a coordinator on " + next.getAgentName());
      startCoordinator(
          next,
          directory.createSuccessorManifest(
              address,
              Stream.concat(listAddresses().stream(), Stream.of(address)).distinct().toList()));
      lastResumed = next;
      announceAddresses();
    }
    return true;
  }

  private int getStartCount(RemoteCoordinator coordinator) {
    return startCountsSinceProgress.getOrDefault(coordinator, 0);
  }

  private void startCoordinator(RemoteCoordinator coordinator, RunManifest manifest) {
    startCountsSinceProgress.merge(coordinator, 1, Integer::sum);
    lastStartMillis = loop.getClockMillis();
    try {
      Map<String, String> secrets = RootCoordinator.readSecrets(host.getManifest());
      new RunSecretFile(host.getRunDirectory())
          .readSecret()
          .ifPresent(secret -> secrets.put(PluginOption.RUN_SECRET, secret));
      coordinator.startProcess(
          new AgentRequest.StartCoordinator(
              cell.runId(), Json.MAPPER.valueToTree(manifest), secrets, host.isFinishRequested()));
    } catch (ConfigurationException | IOException e) {
      messageSink.accept("cannot start the coordinator: " + e.getMessage());
    }
  }

  private List<String> listAddresses() {
    return listUsed().stream().flatMap(coordinator -> coordinator.findAddress().stream()).toList();
  }

  /** Is repeated for the agents that were absent, or could not store the addresses. */
  private void announceAddresses() {
    var request = new AgentRequest.AddCoordinators(cell.runId(), listAddresses());
    listConnectedAgents().forEach(agent -> agent.postRequest(request));
    try {
      directory.addCoordinators(request.addresses());
    } catch (IOException _) {
      // The next announcement writes again.
    }
  }

  private List<AgentSession> listConnectedAgents() {
    return cell.agents().stream().flatMap(name -> fleet.findConnectedAgent(name).stream()).toList();
  }

  /** Returns a phrase such as {@code coordinator on a does not answer, and its standby on ...}. */
  String describeCoordinators() {
    return listUsed().stream()
        .map(
            coordinator ->
                "%s on %s %s"
                    .formatted(
                        coordinators.indexOf(coordinator) == 0 ? "coordinator" : "standby",
                        coordinator.getAgentName(),
                        describeState(coordinator)))
        .collect(Collectors.joining(", and its "));
  }

  private String describeState(RemoteCoordinator coordinator) {
    if (coordinator.hasTimedOut() || !coordinator.hasState()) {
      return "does not answer";
    }
    if (coordinator.isRunning()) {
      return "is waiting";
    }
    return hasRefused(coordinator)
        ? "cannot run it (" + coordinator.findFinalOutcome().orElseThrow().formatReason() + ")"
        : "has exited";
  }
}
