package io.isoproof.workload.worker;

import io.isoproof.workload.WorkloadOptions;

/** The lookaheads from which a worker chooses. An explicit lookahead is a range of one. */
record LookaheadRange(int minimum, int maximum) {
  private static final int MIN_ADAPTIVE_LOOKAHEAD = 2;

  /** Keys that are chosen too early retire before they are used, which lowers contention. */
  private static final int LOOKAHEADS_PER_KEY_LIFETIME = 8;

  static int getMinimum(WorkloadOptions options) {
    return options.lookahead() == WorkloadOptions.ADAPTIVE_LOOKAHEAD
        ? MIN_ADAPTIVE_LOOKAHEAD
        : options.lookahead();
  }

  /** Returns the range for keys that live for {@code rotationPeriod} invocations on average. */
  static LookaheadRange forWorkload(WorkloadOptions options, long rotationPeriod, int workerCount) {
    if (options.lookahead() != WorkloadOptions.ADAPTIVE_LOOKAHEAD) {
      return new LookaheadRange(options.lookahead(), options.lookahead());
    }
    return new LookaheadRange(
        MIN_ADAPTIVE_LOOKAHEAD,
        Math.clamp(
            rotationPeriod / workerCount / LOOKAHEADS_PER_KEY_LIFETIME,
            MIN_ADAPTIVE_LOOKAHEAD,
            WorkloadOptions.MAX_LOOKAHEAD));
  }

  /**
   * Returns the least lookahead with which a worker does not wait for the recorders.
   *
   * @param recordingNanos the time from adding an invocation to its acknowledgement
   * @param transactionNanos the worker's time for each transaction, or 0 if it is unknown
   */
  int selectLookahead(long recordingNanos, long transactionNanos) {
    return transactionNanos <= 0
        ? minimum
        : Math.clamp(Math.ceilDiv(recordingNanos, transactionNanos), minimum, maximum);
  }
}
