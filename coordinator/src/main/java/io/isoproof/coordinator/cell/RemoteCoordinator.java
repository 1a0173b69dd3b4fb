package io.isoproof.coordinator.cell;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the root knows about the coordinator on one of a cell's agents, which need not have one.
 * Owned by the event loop.
 */
final class RemoteCoordinator {
  private static final int MAX_FAILED_TRANSFER_COUNT = 3;

  private final EventLoop loop;
  private final Fleet fleet;
  private final CoordinatorHost host;
  private final String runId;
  private final String agentName;
  private final Optional<Placement.Location> plannedLocation;
  private final Consumer<String> messageSink;
  private final Duration agentTimeout;
  private final Set<StatusRequest<?>> pendingDirectRequests = new HashSet<>();
  private int pendingRequestCount;
  private int startCount;
  private int failedTransferCount;
  private boolean resultsIncomplete;
  private boolean hasNewStatus;
  private long remainingSilenceMillis;
  private long logOffset;
  private int manifestHashCode;
  private @Nullable CoordinatorState state;
  private @Nullable String directory;
  private @Nullable RunStatus status;
  private @Nullable Placement placement;

  RemoteCoordinator(
      EventLoop loop,
      Fleet fleet,
      CoordinatorHost host,
      Cell cell,
      String agentName,
      Consumer<String> messageSink) {
    this.loop = loop;
    this.fleet = fleet;
    this.host = host;
    this.agentName = agentName;
    this.messageSink = messageSink;
    runId = cell.runId();
    plannedLocation =
        cell.coordinators().stream().filter(other -> other.agent().equals(agentName)).findFirst();
    agentTimeout = host.getManifest().configuration().timeouts().agent();
    // The agent may still have to connect before its first answer.
    Duration joinTimeout = requireNonNull(host.getManifest().localSettings().fleet()).joinTimeout();
    remainingSilenceMillis = Math.max(joinTimeout.toMillis(), agentTimeout.toMillis());
  }

  String getAgentName() {
    return agentName;
  }

  /** Returns empty for a replacement whose agent has never connected. */
  Optional<String> findAddress() {
    return plannedLocation
        .or(
            () ->
                fleet
                    .findAgent(agentName)
                    .map(agent -> CellPlanner.locateCoordinator(agent.getDescription())))
        .map(Placement.Location::formatAddress);
  }

  Optional<AgentSession> findAgent() {
    return fleet.findConnectedAgent(agentName);
  }

  boolean hasRole(Role role) {
    return findAgent().filter(agent -> agent.getDescription().roles().contains(role)).isPresent();
  }

  /** Returns whether this or an earlier root has started a coordinator on the agent. */
  boolean hasStarted() {
    return startCount > 0
        || status != null
        || placement != null
        || (state != null && state.running());
  }

  boolean isUsed() {
    return plannedLocation.isPresent() || hasStarted();
  }

  /**
   * Asks the agent for news. If that does not answer, asks the coordinator, which outlives it. An
   * agent without a coordinator answers only once.
   */
  void pollState() {
    if (state != null && !isUsed()) {
      return;
    }
    Optional<AgentSession> agent = findAgent().filter(_ -> pendingRequestCount == 0);
    if (agent.isEmpty()) {
      if (isUsed()) {
        sendDirectRequest(new StatusRequest.GetRunStatus());
      }
      return;
    }
    pendingRequestCount++;
    int earlierStartCount = startCount;
    loop.handleCompletion(
        agent
            .get()
            .sendRequest(new AgentRequest.GetCoordinatorState(runId, logOffset, manifestHashCode)),
        reply -> {
          pendingRequestCount--;
          if (startCount == earlierStartCount) {
            acceptState(reply);
          }
        },
        _ -> pendingRequestCount--);
  }

  private void acceptState(CoordinatorState reply) {
    logOffset = reply.logOffset();
    reply
        .log()
        .lines()
        .forEach(line -> messageSink.accept(line.replaceFirst("^\\d\\d:\\d\\d:\\d\\d ", "")));
    try {
      if (reply.manifest() != null) {
        placement = Json.MAPPER.readValue(reply.manifest(), RunManifest.class).placement();
        manifestHashCode = reply.manifest().hashCode();
      }
      acceptStatus(
          reply.status() == null ? null : Json.MAPPER.readValue(reply.status(), RunStatus.class));
    } catch (IOException _) {
      return; // A coordinator with unreadable files counts as one that does not answer.
    }
    state = reply;
    directory = reply.directory();
    noteContact();
  }

  private void acceptStatus(@Nullable RunStatus newStatus) {
    if (newStatus != null && !newStatus.equals(status)) {
      hasNewStatus = startCount > 0;
      RunOutcome outcome = newStatus.outcome();
      if (outcome != null && outcome.kind() == RunOutcome.Kind.BAD_INPUT) {
        messageSink.accept(
            "the coordinator on %s has refused: %s".formatted(agentName, outcome.formatReason()));
      }
    }
    status = newStatus;
  }

  /** Only an active coordinator listens, so a standby never gets {@code request}. */
  void sendDirectRequest(StatusRequest<RunStatus> request) {
    if (pendingDirectRequests.add(request)) {
      loop.handleCompletion(
          host.sendStatusRequest(findAddress().orElseThrow(), request),
          answer -> {
            pendingDirectRequests.remove(request);
            if (answer.runId().equals(runId) && isRunning()) {
              acceptStatus(answer);
              noteContact();
            }
          },
          _ -> pendingDirectRequests.remove(request));
    }
  }

  void startProcess(AgentRequest.StartCoordinator request) {
    startCount++;
    state = null;
    hasNewStatus = false;
    failedTransferCount = 0;
    resultsIncomplete = false;
    findAgent()
        .ifPresent(
            agent -> {
              pendingRequestCount++;
              loop.handleCompletion(
                  agent.sendRequest(request),
                  _ -> pendingRequestCount--,
                  error -> {
                    pendingRequestCount--;
                    messageSink.accept(
                        "cannot start the coordinator on %s: %s"
                            .formatted(agentName, EventLoop.describeError(error)));
                  });
            });
  }

  private void noteContact() {
    remainingSilenceMillis = agentTimeout.toMillis();
  }

  /** Counts time in which other machines have answered the root. */
  void addObservedTime(long millis) {
    remainingSilenceMillis -= millis;
  }

  boolean hasTimedOut() {
    return remainingSilenceMillis < 0;
  }

  /** Returns true until the agent has said otherwise. */
  boolean isRunning() {
    return state == null ? isUsed() : state.running();
  }

  boolean isAlive() {
    return isRunning() && !hasTimedOut();
  }

  /** Returns whether the status is not the one that this root's last start has found. */
  boolean hasNewStatus() {
    return hasNewStatus;
  }

  boolean hasState() {
    return state != null;
  }

  boolean canStart() {
    return mayBecomeStartable() && !isRunning() && findAgent().isPresent();
  }

  /** Returns whether {@link #canStart} at most awaits the process's exit or the agent's return. */
  boolean mayBecomeStartable() {
    return state != null && state.member() && (isUsed() ? !hasTimedOut() : findAgent().isPresent());
  }

  boolean canTransfer() {
    return !hasTimedOut() && failedTransferCount < MAX_FAILED_TRANSFER_COUNT;
  }

  void recordFailedTransfer() {
    failedTransferCount++;
  }

  /** Returns whether it has results that are not known to be incomplete. */
  boolean hasResults() {
    return state != null && state.hasResults() && !resultsIncomplete;
  }

  /** Returns whether it ended the cell as invalid, and its files are not known to be incomplete. */
  boolean mayHaveProofs() {
    return !resultsIncomplete
        && findStatus()
            .filter(known -> known.epoch() > 0)
            .map(RunStatus::outcome)
            .filter(outcome -> outcome.kind() == RunOutcome.Kind.INVALID)
            .isPresent();
  }

  void markResultsIncomplete() {
    resultsIncomplete = true;
  }

  Optional<String> findDirectory() {
    return Optional.ofNullable(directory);
  }

  Optional<RunStatus> findStatus() {
    return Optional.ofNullable(status);
  }

  Optional<Placement> findPlacement() {
    return Optional.ofNullable(placement);
  }

  /** Returns the outcome once the process has exited, and so has collected the cell's logs. */
  Optional<RunOutcome> findFinalOutcome() {
    return findStatus().filter(_ -> !isRunning()).map(RunStatus::outcome);
  }
}
