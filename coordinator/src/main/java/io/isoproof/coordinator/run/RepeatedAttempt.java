package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.run.config.ConfigurationException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** An asynchronous call that is repeated until it returns true. Owned by the event loop. */
final class RepeatedAttempt {
  private final Supplier<CompletableFuture<Boolean>> call;
  private final Throttle throttle;
  private CompletableFuture<Boolean> attempt = CompletableFuture.completedFuture(false);
  private final boolean startingUp;
  private String lastError = "none";

  /**
   * Prepares the first attempt.
   *
   * @param startingUp whether an {@link IllegalArgumentException}, such as a plugin's for a wrong
   *     password, becomes a {@link ConfigurationException}
   */
  RepeatedAttempt(
      RunContext context, Supplier<CompletableFuture<Boolean>> call, boolean startingUp) {
    this.startingUp = startingUp;
    this.call = call;
    throttle = context.createThrottle(Duration.ofMillis(250));
  }

  /** Returns whether an attempt has succeeded. Otherwise starts the next one, if it is due. */
  boolean pollSuccess() {
    if (attempt.state() == Future.State.SUCCESS && attempt.resultNow()) {
      return true;
    }
    if (attempt.state() == Future.State.FAILED) {
      lastError = EventLoop.describeError(attempt.exceptionNow());
      if (startingUp && attempt.exceptionNow() instanceof IllegalArgumentException) {
        throw new ConfigurationException("database: " + lastError);
      }
    }
    if (attempt.isDone() && throttle.tryAcquire()) {
      attempt = call.get();
    }
    return false;
  }

  String getLastError() {
    return lastError;
  }
}
