package io.isoproof.coordinator.phase;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunEnd;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks agents with which outcome a run has ended. Owned by the event loop. */
final class RunEndQuery {
  private static final Duration REQUEST_INTERVAL = Duration.ofSeconds(2);

  /** The verdict of a sealed history is final. Otherwise, the latest coordinator knew the most. */
  private static final Comparator<RunEnd> PRECEDENCE =
      Comparator.comparing((RunEnd end) -> end.kind() == RunEnd.Kind.FINISHED)
          .thenComparingLong(RunEnd::epoch)
          .thenComparing(RunEnd::kind);

  private final EventLoop loop;
  private final String runId;
  private final Map<AgentSession, Throttle> throttlesByAgent = new HashMap<>();
  private int pendingRequestCount;
  private @Nullable RunEnd end;

  RunEndQuery(EventLoop loop, String runId) {
    this.loop = loop;
    this.runId = runId;
  }

  /** Sends a request to each of {@code agents} that has not had one recently. */
  void askAgents(List<AgentSession> agents) {
    for (AgentSession agent : agents) {
      if (throttlesByAgent
          .computeIfAbsent(agent, _ -> loop.createThrottle(REQUEST_INTERVAL))
          .tryAcquire()) {
        pendingRequestCount++;
        loop.handleCompletion(
            agent.sendRequest(new AgentRequest.GetRunEnd(runId)),
            this::acceptReply,
            _ -> pendingRequestCount--);
      }
    }
  }

  private void acceptReply(@Nullable RunEnd reply) {
    pendingRequestCount--;
    if (reply != null
        && reply.status() != null
        && (end == null || PRECEDENCE.compare(reply, requireNonNull(end)) > 0)) {
      end = reply;
    }
  }

  boolean hasPendingRequests() {
    return pendingRequestCount > 0;
  }

  /** Returns the end that takes precedence among those with a status. */
  Optional<RunEnd> findEnd() {
    return Optional.ofNullable(end);
  }

  Optional<RunEnd> findFinishedEnd() {
    return findEnd().filter(found -> found.kind() == RunEnd.Kind.FINISHED);
  }
}
