package io.isoproof.recorder.storage;

import java.util.concurrent.locks.LockSupport;

/**
 * Divides a computation into short time slices. Otherwise a thread that wakes on the same core,
 * such as the kernel's for a finished disk write, can wait for a scheduler tick of 4 ms
 * (journal/recorder-latency.md). Confined to one thread.
 */
final class TimeSlicer {
  private static final long SLICE_NANOS = 300_000;

  private long sliceStartNanos = System.nanoTime();

  /** Releases the core for the shortest possible sleep if the slice has ended. */
  void pauseIfDue() {
    if (System.nanoTime() - sliceStartNanos >= SLICE_NANOS) {
      LockSupport.parkNanos(1_000);
      sliceStartNanos = System.nanoTime();
    }
  }
}
