package io.isoproof.coordinator.simulation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;

/**
 * Virtual time, randomness and coroutines of one simulation. Exactly one coroutine runs at a time.
 * One that sleeps processes the due events itself, so threads switch only if another wakes first.
 */
final class Simulator implements AutoCloseable {
  /** Unwinds the stack of a simulated process that was killed. */
  static final class ProcessKilled extends Error {
    ProcessKilled() {
      super(null, null, false, false);
    }
  }

  /** Either runs {@code action}, or resumes the coroutine that awaits {@code permit}. */
  private record Event(long timeMillis, long sequence, Runnable action, Semaphore permit)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMillis != other.timeMillis
          ? Long.compare(timeMillis, other.timeMillis)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** A second stream of the seed. A draw from it leaves all draws of the first unchanged. */
  final RandomGenerator secondaryRandom;

  /** A third stream, for a {@link ScheduleVariation}. */
  final RandomGenerator variationRandom;

  /** A fourth stream, for how the nodes' processes are declared and monitored. */
  final RandomGenerator supervisionRandom;

  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<String> trace = new ArrayList<>();
  private final Semaphore mainPermit = new Semaphore(0);
  private Semaphore currentPermit = mainPermit;
  private long nowMillis;
  private long eventCount;
  private Throwable failure;
  private boolean closed;

  /** The calling thread becomes the main coroutine, which receives any failure. */
  Simulator(long seed) {
    random = new SplittableRandom(seed);
    SplittableRandom parent = new SplittableRandom(seed);
    secondaryRandom = parent.split();
    variationRandom = parent.split();
    supervisionRandom = parent.split();
  }

  long getNowMillis() {
    return nowMillis;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns a number from {@code min} to {@code max}, both included. */
  int drawInteger(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void addTrace(String line) {
    trace.add(nowMillis + " " + line);
  }

  String formatTrace() {
    return String.join("\n", trace);
  }

  void scheduleAction(long delayMillis, Runnable action) {
    events.add(new Event(nowMillis + delayMillis, eventCount++, action, null));
  }

  <T> CompletableFuture<T> completeLater(long delayMillis, T value) {
    CompletableFuture<T> future = new CompletableFuture<>();
    scheduleAction(delayMillis, () -> future.complete(value));
    return future;
  }

  <T> CompletableFuture<T> failLater(long delayMillis) {
    CompletableFuture<T> future = new CompletableFuture<>();
    scheduleAction(delayMillis, () -> future.completeExceptionally(new IOException("no answer")));
    return future;
  }

  void startCoroutine(long delayMillis, Runnable body) {
    Semaphore permit = new Semaphore(0);
    events.add(new Event(nowMillis + delayMillis, eventCount++, null, permit));
    Thread.startVirtualThread(
        () -> {
          try {
            awaitPermit(permit);
            body.run();
          } catch (ProcessKilled _) {
            // The coroutine has ended.
          } catch (RuntimeException | Error e) {
            failure = e;
          }
          if (!closed) {
            processEvents().release();
          }
        });
  }

  void sleepMillis(long durationMillis) {
    Semaphore permit = currentPermit;
    events.add(new Event(nowMillis + durationMillis, eventCount++, null, permit));
    Semaphore next = processEvents();
    if (!next.equals(permit)) {
      next.release();
      awaitPermit(permit);
    }
    if (failure != null) {
      throw new AssertionError(failure.toString(), failure);
    }
  }

  private void awaitPermit(Semaphore permit) {
    permit.acquireUninterruptibly();
    if (closed) {
      throw new ProcessKilled();
    }
  }

  /** Runs actions until a coroutine is due, and returns its permit. */
  private Semaphore processEvents() {
    currentPermit = null;
    while (currentPermit == null && failure == null) {
      Event event = events.remove();
      nowMillis = event.timeMillis();
      currentPermit = event.permit();
      try {
        if (event.action() != null) {
          event.action().run();
        }
      } catch (RuntimeException | Error e) {
        failure = e;
      }
    }
    return failure == null ? currentPermit : mainPermit;
  }

  /** Ends the coroutines that still sleep. */
  @Override
  public void close() {
    closed = true;
    events.stream()
        .map(Event::permit)
        .filter(Objects::nonNull)
        .toList()
        .forEach(Semaphore::release);
  }
}
