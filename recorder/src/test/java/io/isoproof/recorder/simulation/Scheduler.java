package io.isoproof.recorder.simulation;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Simulated time: runs events in order of their due time, on the calling thread. */
final class Scheduler {
  private record Event(long dueMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int result = Long.compare(dueMicros, other.dueMicros);
      return result != 0 ? result : Long.compare(order, other.order);
    }
  }

  final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMicros;
  private long eventCount;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNanos() {
    return nowMicros * 1000;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Schedules {@code action} after a uniformly random delay of up to {@code maxMillis}. */
  void scheduleWithin(long maxMillis, Runnable action) {
    scheduleAfter(1 + random.nextLong(maxMillis * 1000), action);
  }

  void scheduleAfter(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, action));
  }

  /** Runs {@code action} every {@code intervalMicros}, from a random phase on. */
  void scheduleRepeatedly(long intervalMicros, Runnable action) {
    scheduleAfter(random.nextLong(intervalMicros), () -> runRepeatedly(intervalMicros, action));
  }

  private void runRepeatedly(long intervalMicros, Runnable action) {
    scheduleAfter(intervalMicros, () -> runRepeatedly(intervalMicros, action));
    action.run();
  }

  /** Runs events for {@code millis} of simulated time. */
  void runFor(long millis) {
    long endMicros = nowMicros + millis * 1000;
    while (!events.isEmpty() && events.peek().dueMicros() <= endMicros) {
      Event event = events.remove();
      nowMicros = event.dueMicros();
      event.action().run();
    }
    nowMicros = endMicros;
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
