package io.isoproof.checker.inference.key;

import io.isoproof.history.digest.KeyRanges;

/**
 * For each key space, about how many of the transactions so far used it. A key's idle time is
 * measured on that clock, so the keys of a workload shape stay active during the turns of the
 * others. Immutable.
 */
public final class KeySpaceClocks {
  /** The keys outside all key spaces share one more clock. */
  public static final int CLOCK_COUNT = KeyRanges.MAX_KEY_SPACE_COUNT + 1;

  public static final KeySpaceClocks START = new KeySpaceClocks(new long[CLOCK_COUNT]);

  private final long[] readings;

  private KeySpaceClocks(long[] readings) {
    this.readings = readings;
  }

  public static int findClock(long key) {
    return KeyRanges.findKeySpace(key) - KeyRanges.NO_KEY_SPACE;
  }

  /** Returns the clocks after a block. Each gains its share of the block's operations. */
  public KeySpaceClocks addBlock(long rowCount, int[] operationCountsByClock) {
    long operationCount = 0;
    for (int count : operationCountsByClock) {
      operationCount += count;
    }
    long[] advanced = readings.clone();
    for (int clock = 0; operationCount > 0 && clock < CLOCK_COUNT; clock++) {
      advanced[clock] += rowCount * operationCountsByClock[clock] / operationCount;
    }
    return new KeySpaceClocks(advanced);
  }

  long getReading(int clock) {
    return readings[clock];
  }
}
