package io.isoproof.recorder.relay;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The relays that announced themselves to one recorder recently. Owned by one thread. */
public final class RelayDirectory {
  public static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(1);
  private static final long EXPIRY_NANOS = 5 * ANNOUNCEMENT_INTERVAL.toNanos();

  private final LongSupplier timer;
  private final long completeNanos;
  private final Map<String, Long> announcementNanosByAddress = new HashMap<>();

  /** Creates an empty directory whose {@code timer} gives monotonic nanoseconds. */
  public RelayDirectory(LongSupplier timer) {
    this.timer = timer;
    completeNanos = timer.getAsLong() + 2 * ANNOUNCEMENT_INTERVAL.toNanos();
  }

  /**
   * Adds {@code announcedAddress}, if any, and returns all addresses. A new directory returns none,
   * because a partial list would concentrate the writers on a few relays.
   */
  public List<String> exchangeAddresses(@Nullable String announcedAddress) {
    long nowNanos = timer.getAsLong();
    if (announcedAddress != null) {
      announcementNanosByAddress.put(announcedAddress, nowNanos);
    }
    announcementNanosByAddress.values().removeIf(nanos -> nowNanos - nanos > EXPIRY_NANOS);
    return nowNanos - completeNanos < 0
        ? List.of()
        : List.copyOf(announcementNanosByAddress.keySet());
  }

  /** Orders {@code addresses} by rendezvous hashing, so a lost relay moves only its own streams. */
  public static List<String> rankAddresses(List<String> addresses, int stream) {
    return addresses.stream()
        .sorted(
            Comparator.comparingLong(
                address ->
                    new SplittableRandom(((long) address.hashCode() << Integer.SIZE) + stream)
                        .nextLong()))
        .toList();
  }
}
