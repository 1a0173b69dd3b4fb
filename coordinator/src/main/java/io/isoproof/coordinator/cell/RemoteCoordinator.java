package io.isoproof.coordinator.cell;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.outcome.RunOutcome;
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

/** What the root knows about a cell's coordinator or standby. Owned by the event loop. */
final class RemoteCoordinator {
  private final EventLoop loop;
  private final Fleet fleet;
  private final CoordinatorHost host;
  private final String runId;
  private final Placement.Location location;
  private final Consumer<String> messageSink;
  private final Duration agentTimeout;
  private final Set<StatusRequest<?>> pendingDirectRequests = new HashSet<>();
  private int pendingRequestCount;
  private int startCount;
  private long remainingSilenceMillis;
  private long logOffset;
  private int manifestHashCode;
  private @Nullable CoordinatorState state;
  private @Nullable RunStatus status;
  private @Nullable Placement placement;

  /** The agent has {@code joinTimeout} for its first answer, as it may still have to connect. */
  RemoteCoordinator(
      EventLoop loop,
      Fleet fleet,
      CoordinatorHost host,
      String runId,
      Placement.Location location,
      Duration joinTimeout,
      Consumer<String> messageSink) {
    this.loop = loop;
    this.fleet = fleet;
    this.host = host;
    this.runId = runId;
    this.location = location;
    this.messageSink = messageSink;
    agentTimeout = host.getManifest().configuration().timeouts().agent();
    remainingSilenceMillis = Math.max(joinTimeout.toMillis(), agentTimeout.toMillis());
  }

  Placement.Location getLocation() {
    return location;
  }

  Optional<AgentSession> findAgent() {
    return fleet.findConnectedAgent(location.agent());
  }

  /** Asks the agent for news. If that does not answer, asks the coordinator, which outlives it. */
  void pollState() {
    Optional<AgentSession> agent = findAgent().filter(_ -> pendingRequestCount == 0);
    if (agent.isEmpty()) {
      sendDirectRequest(new StatusRequest.GetRunStatus());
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
      status =
          reply.status() == null ? null : Json.MAPPER.readValue(reply.status(), RunStatus.class);
    } catch (IOException _) {
      return; // A coordinator with unreadable files counts as one that does not answer.
    }
    state = reply;
    noteContact();
  }

  /** Only an active coordinator listens, so a standby never gets {@code request}. */
  void sendDirectRequest(StatusRequest<RunStatus> request) {
    if (pendingDirectRequests.add(request)) {
      loop.handleCompletion(
          host.sendStatusRequest(location.formatAddress(), request),
          answer -> {
            pendingDirectRequests.remove(request);
            if (answer.runId().equals(runId) && isRunning()) {
              status = answer;
              noteContact();
            }
          },
          _ -> pendingDirectRequests.remove(request));
    }
  }

  void startProcess(AgentRequest.StartCoordinator request) {
    startCount++;
    state = null;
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
                            .formatted(location.agent(), EventLoop.describeError(error)));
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
    return state == null || state.running();
  }

  boolean hasState() {
    return state != null;
  }

  boolean canStart() {
    return state != null && state.member() && !state.running();
  }

  boolean hasResults() {
    return state != null && state.hasResults();
  }

  Optional<String> findDirectory() {
    return Optional.ofNullable(state).map(CoordinatorState::directory);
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
