package io.isoproof.workload.worker;

import java.lang.management.ManagementFactory;
import java.util.OptionalInt;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Sets the number of the JVM's carrier threads until it is closed. The final sweep then has the
 * default number again. Owned by one thread.
 */
final class CarrierThreads implements AutoCloseable {
  private final Runnable undoAction;

  /** An empty {@code threadCount} changes nothing. */
  CarrierThreads(OptionalInt threadCount) {
    if (threadCount.isEmpty()) {
      undoAction = () -> {};
      return;
    }
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int defaultCount = scheduler.getParallelism();
    scheduler.setParallelism(threadCount.getAsInt());
    undoAction = () -> scheduler.setParallelism(defaultCount);
  }

  @Override
  public void close() {
    undoAction.run();
  }
}
