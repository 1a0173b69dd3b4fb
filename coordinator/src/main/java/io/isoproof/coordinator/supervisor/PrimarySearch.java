package io.isoproof.coordinator.supervisor;

import io.isoproof.coordinator.fleet.Throttle;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Asks the database for its primaries repeatedly before one fault, so that an answer is at hand
 * when the fault starts. A slow call does not delay the next. Owned by the event loop.
 */
final class PrimarySearch {
  private final Supplier<CompletableFuture<List<String>>> call;
  private final Throttle throttle;
  private final Deque<CompletableFuture<List<String>>> callsNewestFirst = new ArrayDeque<>();

  PrimarySearch(Supplier<CompletableFuture<List<String>>> call, Throttle throttle) {
    this.call = call;
    this.throttle = throttle;
  }

  /**
   * Starts a call if one is due. Returns the newest answer that names a primary, an empty list if
   * no finished call names one, or empty if no call has finished.
   */
  Optional<List<String>> pollPrimaries() {
    if (throttle.tryAcquire()) {
      callsNewestFirst.addFirst(call.get().exceptionally(_ -> List.of()));
    }
    return callsNewestFirst.stream()
        .filter(CompletableFuture::isDone)
        .map(CompletableFuture::resultNow)
        .reduce((newer, older) -> newer.isEmpty() ? older : newer);
  }
}
