package io.isoproof.coordinator.supervisor;

import io.isoproof.api.Node;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.run.RunContext;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The plugin's readiness checks of one node, shared by all who await it. Owned by the event loop.
 */
final class ReadinessProbe {
  private static final long RETRY_INTERVAL_MILLIS = 250;

  /** When a call that has not returned is followed by another. It doubles with each such call. */
  private static final long INITIAL_CALL_TIMEOUT_MILLIS = 4_000;

  private final RunContext context;
  private final Node node;
  private long callTimeoutMillis = INITIAL_CALL_TIMEOUT_MILLIS;
  private long nextCallMillis = Long.MIN_VALUE;
  private long lastCallMillis = Long.MIN_VALUE;
  private long lastSuccessfulCallMillis = Long.MIN_VALUE;
  private @Nullable Throwable lastError;

  ReadinessProbe(RunContext context, Node node) {
    this.context = context;
    this.node = node;
  }

  /**
   * Returns whether a check that began at or after {@code sinceMillis} has succeeded. Otherwise
   * starts one, if it is due.
   */
  boolean pollReadiness(long sinceMillis) {
    if (lastSuccessfulCallMillis >= sinceMillis) {
      return true;
    }
    if (lastCallMillis < sinceMillis) {
      callTimeoutMillis = INITIAL_CALL_TIMEOUT_MILLIS;
      lastError = null;
      startCall();
    } else if (context.getClockMillis() >= nextCallMillis) {
      startCall();
    }
    return false;
  }

  private void startCall() {
    long startMillis = context.getClockMillis();
    lastCallMillis = startMillis;
    nextCallMillis = startMillis + callTimeoutMillis;
    callTimeoutMillis *= 2;
    context
        .loop()
        .handleCompletion(
            context.database().checkReadiness(node),
            ready -> finishCall(startMillis, ready, null),
            error -> finishCall(startMillis, false, error));
  }

  private void finishCall(long startMillis, boolean ready, @Nullable Throwable error) {
    if (ready) {
      lastSuccessfulCallMillis = Math.max(lastSuccessfulCallMillis, startMillis);
    }
    if (error != null) {
      lastError = error;
    }
    if (startMillis == lastCallMillis) {
      callTimeoutMillis = INITIAL_CALL_TIMEOUT_MILLIS;
      nextCallMillis = startMillis + RETRY_INTERVAL_MILLIS;
    }
  }

  Optional<Throwable> findLastError() {
    return Optional.ofNullable(lastError);
  }

  String describeFailure() {
    return "%s at %s (last error: %s)"
        .formatted(
            node.name(),
            node.formatAddress(),
            findLastError()
                .map(EventLoop::describeError)
                .map(context.database()::redactSecrets)
                .orElse("none"));
  }
}
