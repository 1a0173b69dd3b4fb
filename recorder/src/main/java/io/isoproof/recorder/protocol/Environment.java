package io.isoproof.recorder.protocol;

import java.security.SecureRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The sources of time and randomness of a state machine, which a simulation replaces.
 *
 * @param timer monotonic nanoseconds for timeouts; safety does not depend on it
 * @param stampClock the clock whose readings go into the history
 */
public record Environment(LongSupplier timer, LongSupplier stampClock, RandomGenerator random) {
  public static Environment createSystem(LongSupplier stampClock) {
    return new Environment(System::nanoTime, stampClock, new SecureRandom());
  }

  public long readTimerNanos() {
    return timer.getAsLong();
  }

  public long readStamp() {
    return stampClock.getAsLong();
  }
}
