package io.isoproof.recorder.network;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.StateMachine;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Spaces a recorder's group commits by blocking its event loop after each. The next group collects
 * in the sockets, and then costs one wake-up and one sync (journal/recorder-overload.md). Owned by
 * the event loop.
 */
final class CommitThrottle implements StateMachine {
  private final StateMachine replica;
  private final long intervalNanos;
  private final LongSupplier timer;
  private final LongConsumer sleeper;
  private boolean groupOpen;
  private long groupStartNanos;

  /**
   * Wraps {@code replica}.
   *
   * @param interval the least time between the first batches of two groups
   * @param sleeper blocks the calling thread for a number of nanoseconds
   */
  CommitThrottle(
      StateMachine replica, Duration interval, LongSupplier timer, LongConsumer sleeper) {
    this.replica = replica;
    this.timer = timer;
    this.sleeper = sleeper;
    intervalNanos = interval.toNanos();
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    if (!groupOpen && hasBatches(message)) {
      groupOpen = true;
      groupStartNanos = timer.getAsLong();
    }
    replica.onMessage(message, sender);
  }

  @Override
  public void onTick() {
    replica.onTick();
  }

  @Override
  public void flush() {
    replica.flush();
    long remainingNanos = groupStartNanos + intervalNanos - timer.getAsLong();
    if (groupOpen && remainingNanos > 0) {
      sleeper.accept(remainingNanos);
    }
    groupOpen = false;
  }

  /** A probe needs no sync, so idle writers delay nothing. */
  private static boolean hasBatches(Message message) {
    return switch (message) {
      case Message.Append append -> !append.batches().isEmpty();
      case Message.MergedAppends merged ->
          merged.appends().stream().anyMatch(CommitThrottle::hasBatches);
      default -> false;
    };
  }
}
