package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** An asynchronous call that is repeated until it returns true. Owned by the event loop. */
final class RepeatedAttempt {
  private final Supplier<CompletableFuture<Boolean>> call;
  private final Throttle throttle = new Throttle(Duration.ofMillis(250));
  private CompletableFuture<Boolean> attempt = CompletableFuture.completedFuture(false);
  private String lastError = "none";

  RepeatedAttempt(Supplier<CompletableFuture<Boolean>> call) {
    this.call = call;
  }

  /** Returns whether an attempt has succeeded. Otherwise starts the next one, if it is due. */
  boolean pollSuccess() {
    if (attempt.state() == Future.State.SUCCESS && attempt.resultNow()) {
      return true;
    }
    if (attempt.state() == Future.State.FAILED) {
      lastError = EventLoop.describeError(attempt.exceptionNow());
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
