package io.isoproof.coordinator.fleet;

import java.util.concurrent.Executor;

/** The clocks and the task queue of one {@link EventLoop}. Only {@link #execute} is thread-safe. */
public interface Scheduler extends Executor {
  /** Returns a monotonic clock's reading. */
  long getClockMillis();

  long getWallTimeMillis();

  /** Runs the queued and the arriving tasks, and returns after at least {@code durationMillis}. */
  void runTasks(long durationMillis);
}
