package io.isoproof.workload.worker;

/** A smoothed mean and deviation, with the gains of RFC 6298. One thread at a time adds samples. */
final class LatencyEstimator {
  private long meanNanos;
  private long deviationNanos;

  void addSample(long nanos) {
    if (meanNanos == 0) {
      meanNanos = nanos;
    }
    deviationNanos += (Math.abs(nanos - meanNanos) - deviationNanos) / 4;
    meanNanos += (nanos - meanNanos) / 8;
  }

  /** Returns 0 before the first sample. */
  long getMeanNanos() {
    return meanNanos;
  }

  /** Returns a latency that few samples exceed. */
  long getUpperBoundNanos() {
    return meanNanos + 4 * deviationNanos;
  }
}
