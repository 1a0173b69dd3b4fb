package io.isoproof.coordinator.fault;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** The event queue and the only source of randomness of one simulation. */
final class SimulatedClock {
  private record Event(long timeMillis, long sequence, Runnable action) {}

  private final SplittableRandom random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::sequence));
  private long nowMillis;
  private long eventCount;
  private boolean failuresEnabled = true;

  SimulatedClock(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNowMillis() {
    return nowMillis;
  }

  int drawInteger(int bound) {
    return random.nextInt(bound);
  }

  boolean drawFailure(double probability) {
    return failuresEnabled && random.nextDouble() < probability;
  }

  void disableFailures() {
    failuresEnabled = false;
  }

  /** Returns a message delay, which is sometimes longer than a whole fault. */
  int drawDelayMillis() {
    return 1 + drawInteger(drawFailure(0.15) ? 8_000 : 50);
  }

  void scheduleEvent(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, action));
  }

  void scheduleRepeatedly(long periodMillis, Runnable action) {
    scheduleEvent(
        periodMillis,
        () -> {
          action.run();
          scheduleRepeatedly(periodMillis, action);
        });
  }

  void advanceTime(long millis) {
    long endMillis = nowMillis + millis;
    while (!events.isEmpty() && events.peek().timeMillis() <= endMillis) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      event.action().run();
    }
    nowMillis = endMillis;
  }
}
