package io.isoproof.coordinator.fleet;

import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Repeats the requests that agents refuse for {@code transientReasons}. Owned by the event loop.
 */
public record RequestRetry(EventLoop loop, Set<Reason> transientReasons) {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Returns each agent's last reply, which may be pending or a refusal after {@code timeout}. */
  public <R> Map<AgentSession, CompletableFuture<R>> awaitReplies(
      Collection<AgentSession> agents,
      Function<AgentSession, CompletableFuture<R>> sender,
      Duration timeout) {
    Map<AgentSession, CompletableFuture<R>> replies = new LinkedHashMap<>();
    agents.forEach(agent -> replies.put(agent, sender.apply(agent)));
    var throttle = loop.createThrottle(RETRY_INTERVAL);
    long lastRetryMillis = loop.getClockMillis() + timeout.minus(RETRY_INTERVAL).toMillis();
    loop.runUntil(
        () -> {
          if (loop.getClockMillis() < lastRetryMillis && throttle.tryAcquire()) {
            replies.replaceAll((agent, reply) -> needsRetry(reply) ? sender.apply(agent) : reply);
          }
          return replies.values().stream().allMatch(reply -> reply.isDone() && !needsRetry(reply));
        },
        timeout);
    return replies;
  }

  private boolean needsRetry(CompletableFuture<?> reply) {
    return reply.state() == Future.State.FAILED
        && reply.exceptionNow() instanceof RequestFailedException refusal
        && transientReasons.contains(refusal.getReason());
  }
}
