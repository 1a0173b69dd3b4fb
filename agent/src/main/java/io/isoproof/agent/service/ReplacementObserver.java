package io.isoproof.agent.service;

import io.isoproof.agent.service.ProcessControl.ListenerState;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects that the wrapper of a node that is not ready has replaced a server that had listened.
 * Thread-safe.
 */
final class ReplacementObserver {
  /**
   * @param timeMillis a time until which the later server did not listen
   * @param listeningMillis for how long the earlier server was seen to listen
   */
  record Replacement(long timeMillis, long listeningMillis) {}

  private static final long POLL_INTERVAL_MILLIS = 200;

  private final LongSupplier clockMillis;
  private final Supplier<ListenerState> listenerWatcher;
  private long lastPollMillis;
  private @Nullable Long firstListeningMillis;
  private long listeningMillis;
  private volatile @Nullable Replacement pendingReplacement;

  ReplacementObserver(LongSupplier clockMillis, Supplier<ListenerState> listenerWatcher) {
    this.clockMillis = clockMillis;
    this.listenerWatcher = listenerWatcher;
    lastPollMillis = clockMillis.getAsLong();
  }

  /** Returns an observer that detects nothing. */
  static ReplacementObserver createInactive() {
    return new ReplacementObserver(() -> 0, () -> ListenerState.ABSENT);
  }

  /** Call it periodically until the node is ready. */
  synchronized void pollIfDue() {
    if (clockMillis.getAsLong() - lastPollMillis >= POLL_INTERVAL_MILLIS) {
      pollListener();
    }
  }

  synchronized void pollListener() {
    long nowMillis = clockMillis.getAsLong();
    ListenerState state = listenerWatcher.get();
    if (state == ListenerState.REPLACED && pendingReplacement == null) {
      pendingReplacement = new Replacement(lastPollMillis, listeningMillis);
    }
    if (state != ListenerState.ABSENT) {
      if (state == ListenerState.REPLACED || firstListeningMillis == null) {
        firstListeningMillis = nowMillis;
      }
      listeningMillis = nowMillis - firstListeningMillis;
    }
    lastPollMillis = nowMillis;
  }

  boolean hasReplacement() {
    return pendingReplacement != null;
  }

  /** Returns each replacement once. */
  synchronized Optional<Replacement> takeReplacement() {
    Optional<Replacement> replacement = Optional.ofNullable(pendingReplacement);
    pendingReplacement = null;
    return replacement;
  }
}
