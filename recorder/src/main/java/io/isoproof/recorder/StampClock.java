package io.isoproof.recorder;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The never-decreasing clock that stamps a process's operations and clock samples. Create one for
 * the process and share it. Thread-safe.
 *
 * <p>If one reading is smaller than another, it was taken earlier. Equal readings prove no order.
 * The clock starts at the wall time and then follows {@link System#nanoTime}, so a reading also
 * approximates nanoseconds since the Unix epoch.
 */
public final class StampClock {
  private final long originEpochNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  private final long originNanos = System.nanoTime();
  private final AtomicLong highestReading = new AtomicLong(Long.MIN_VALUE);
  private final ClockFault fault;
  private final boolean isDistorted;

  public StampClock(ClockFault fault) {
    this.fault = fault;
    this.isDistorted = !fault.equals(ClockFault.NONE);
  }

  public long readNanos() {
    long elapsedNanos = System.nanoTime() - originNanos;
    if (isDistorted) {
      elapsedNanos = highestReading.accumulateAndGet(fault.distortNanos(elapsedNanos), Math::max);
    }
    return originEpochNanos + elapsedNanos;
  }

  public ClockFault getFault() {
    return fault;
  }
}
