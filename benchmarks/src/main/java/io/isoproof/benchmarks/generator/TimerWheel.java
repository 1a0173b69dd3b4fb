package io.isoproof.benchmarks.generator;

import java.util.Arrays;

/**
 * The simulation's event queue, with at most one event for each worker. It takes constant time for
 * an event, where a heap would dominate the simulation. The simulation thread owns it.
 */
final class TimerWheel {
  static final int TICK_MICROS = 8;
  private static final int BUCKET_COUNT = 1 << 16;
  private static final int NONE = -1;

  private final int[] firstWorkers = new int[BUCKET_COUNT];
  private final int[] nextWorkers;
  private long tick;
  private int eventCount;

  TimerWheel(int workerCount) {
    nextWorkers = new int[workerCount];
    Arrays.fill(firstWorkers, NONE);
  }

  long getTimeMicros() {
    return tick * TICK_MICROS;
  }

  /** Moves the time of an empty wheel forward. */
  void advanceTime(long timeMicros) {
    if (timeMicros < getTimeMicros()) {
      throw new IllegalStateException(
          "timeMicros is " + timeMicros + ", before the current time " + getTimeMicros());
    }
    tick = timeMicros / TICK_MICROS;
  }

  boolean isEmpty() {
    return eventCount == 0;
  }

  /** Schedules an event at least one tick and at most one revolution, about 0.5 s, from now. */
  void scheduleEvent(int worker, long delayMicros) {
    int bucket = getBucket(tick + Math.clamp(delayMicros / TICK_MICROS, 1, BUCKET_COUNT - 1));
    nextWorkers[worker] = firstWorkers[bucket];
    firstWorkers[bucket] = worker;
    eventCount++;
  }

  /** Advances the time to the next event, and returns its worker. */
  int removeNextEvent() {
    while (firstWorkers[getBucket(tick)] == NONE) {
      tick++;
    }
    int worker = firstWorkers[getBucket(tick)];
    firstWorkers[getBucket(tick)] = nextWorkers[worker];
    eventCount--;
    return worker;
  }

  private static int getBucket(long tick) {
    return (int) tick & (BUCKET_COUNT - 1);
  }
}
