package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats one kind of readiness check for all who await it. Owned by the event loop. */
final class ReadinessProbe {
  private final EventLoop loop;
  private final long retryIntervalMillis;

  /** When a call that has not returned is followed by another. It doubles with each such call. */
  private final long initialCallTimeoutMillis;

  private final Supplier<CompletableFuture<Boolean>> call;
  private long callTimeoutMillis;
  private long nextCallMillis = Long.MIN_VALUE;
  private long lastCallMillis = Long.MIN_VALUE;
  private long lastSuccessfulCallMillis = Long.MIN_VALUE;
  private long lastNegativeCallMillis = Long.MIN_VALUE;
  private @Nullable Throwable lastError;

  ReadinessProbe(
      EventLoop loop,
      long retryIntervalMillis,
      long initialCallTimeoutMillis,
      Supplier<CompletableFuture<Boolean>> call) {
    this.loop = loop;
    this.retryIntervalMillis = retryIntervalMillis;
    this.initialCallTimeoutMillis = initialCallTimeoutMillis;
    this.call = call;
  }

  /** Returns whether a check that began at or after {@code sinceMillis} has succeeded. */
  boolean hasSucceeded(long sinceMillis) {
    return lastSuccessfulCallMillis >= sinceMillis;
  }

  /**
   * Returns whether the latest answer is "not ready", from a check that began at or after {@code
   * sinceMillis}.
   */
  boolean isAnswerNegative(long sinceMillis) {
    return lastNegativeCallMillis >= sinceMillis
        && lastNegativeCallMillis > lastSuccessfulCallMillis;
  }

  /** Returns {@link #hasSucceeded}, and otherwise starts a check if one is due. */
  boolean pollReadiness(long sinceMillis) {
    if (hasSucceeded(sinceMillis)) {
      return true;
    }
    if (lastCallMillis < sinceMillis) {
      callTimeoutMillis = initialCallTimeoutMillis;
      lastError = null;
      startCall();
    } else if (loop.getClockMillis() >= nextCallMillis) {
      startCall();
    }
    return false;
  }

  private void startCall() {
    long startMillis = loop.getClockMillis();
    lastCallMillis = startMillis;
    nextCallMillis = startMillis + callTimeoutMillis;
    callTimeoutMillis *= 2;
    loop.handleCompletion(
        call.get(),
        ready -> finishCall(startMillis, ready, null),
        error -> finishCall(startMillis, false, error));
  }

  private void finishCall(long startMillis, boolean ready, @Nullable Throwable error) {
    if (ready) {
      lastSuccessfulCallMillis = Math.max(lastSuccessfulCallMillis, startMillis);
    } else if (error == null) {
      lastNegativeCallMillis = Math.max(lastNegativeCallMillis, startMillis);
    } else {
      lastError = error;
    }
    if (startMillis == lastCallMillis) {
      callTimeoutMillis = initialCallTimeoutMillis;
      nextCallMillis = startMillis + retryIntervalMillis;
    }
  }

  Optional<Throwable> findLastError() {
    return Optional.ofNullable(lastError);
  }
}
