package io.isoproof.workload.worker;

import io.isoproof.workload.WorkerStatus.Saturation;
import java.time.Duration;
import java.util.function.IntSupplier;

/** Samples what the workload's workers wait for, on a virtual thread like theirs. Thread-safe. */
final class SaturationMonitor {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(25);
  private static final long MAX_TIMELY_DELAY_NANOS = 2_000_000;
  private static final double MIN_LATE_FRACTION = 0.8;
  private static final double MIN_WAITING_FRACTION = 0.25;

  private final int workerCount;
  private int sampleCount;
  private int lateSampleCount;
  private long waitingWorkerSum;

  SaturationMonitor(int workerCount) {
    this.workerCount = workerCount;
  }

  /**
   * Returns the sampling thread, which ends when it is interrupted.
   *
   * @param waitingWorkerCount the number of workers that wait for the recorders
   */
  Thread startSampling(IntSupplier waitingWorkerCount) {
    return Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              long dueNanos = System.nanoTime() + SAMPLE_INTERVAL.toNanos();
              Thread.sleep(SAMPLE_INTERVAL);
              addSample(System.nanoTime() - dueNanos, waitingWorkerCount.getAsInt());
            }
          } catch (InterruptedException _) {
            // The workload has ended.
          }
        });
  }

  synchronized void addSample(long delayNanos, int waitingWorkerCount) {
    sampleCount++;
    lateSampleCount += delayNanos > MAX_TIMELY_DELAY_NANOS ? 1 : 0;
    waitingWorkerSum += waitingWorkerCount;
  }

  /** Classifies the samples since the previous call. */
  synchronized Saturation takeSaturation() {
    Saturation saturation = Saturation.NONE;
    if (lateSampleCount > MIN_LATE_FRACTION * sampleCount) {
      saturation = Saturation.CARRIER_THREADS;
    } else if (waitingWorkerSum > MIN_WAITING_FRACTION * sampleCount * workerCount) {
      saturation = Saturation.RECORDERS;
    }
    sampleCount = 0;
    lateSampleCount = 0;
    waitingWorkerSum = 0;
    return saturation;
  }
}
