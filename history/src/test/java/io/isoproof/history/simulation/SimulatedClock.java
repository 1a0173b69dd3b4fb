package io.isoproof.history.simulation;

import java.util.SplittableRandom;

/**
 * A never-decreasing clock whose rate changes and which steps at random moments of true time. A
 * backward step shows as a freeze, as it does on the clock that a real process stamps with.
 */
public final class SimulatedClock {
  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

  private final SplittableRandom random;
  private final boolean faulty;
  private double value;
  private double rate = 1;
  private long updateTime;
  private long nextFaultTime;
  private long highestReading = Long.MIN_VALUE;

  /** Creates a clock that starts up to 80 ms from any other. */
  public SimulatedClock(SplittableRandom random, boolean faulty) {
    this.random = random.split();
    this.faulty = faulty;
    value = random.nextInt(80_000);
  }

  /** Returns the reading at {@code trueTime}, which must not decrease between calls. */
  public long readMicros(long trueTime) {
    value += rate * (double) (trueTime - updateTime);
    updateTime = trueTime;
    if (faulty && trueTime >= nextFaultTime) {
      nextFaultTime = trueTime + random.nextInt(1_500_000);
      applyRandomFault();
    }
    highestReading = Math.max(highestReading, EPOCH_MICROS + (long) value);
    return highestReading;
  }

  public void setRate(long trueTime, double newRate) {
    readMicros(trueTime);
    rate = newRate;
  }

  private void applyRandomFault() {
    rate = 1;
    switch (random.nextInt(5)) {
      case 0 -> rate = 0;
      case 1 -> rate = random.nextDouble(0.2, 3);
      case 2 -> value += random.nextInt(-500_000, 5_000_000);
      default -> {}
    }
  }
}
