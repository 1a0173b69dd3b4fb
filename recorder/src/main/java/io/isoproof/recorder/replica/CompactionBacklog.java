package io.isoproof.recorder.replica;

/**
 * The logs that await compaction, and the limits on traffic that follow from them.
 *
 * @param maxLogCount the number of logs at which writers have to stop
 * @param weightPerLog in the unit of {@link io.isoproof.history.batch.Batch#getWeight}
 */
public record CompactionBacklog(int logCount, int maxLogCount, long weightPerLog) {
  /** Writers may fill the headroom in this time. */
  private static final int HEADROOM_MILLIS = 500;

  public int countFreeLogs() {
    return Math.max(0, maxLogCount - logCount);
  }

  /** Returns the weight that writers may add in a nanosecond. */
  double computeCreditPerNano() {
    return countFreeLogs() * weightPerLog / (HEADROOM_MILLIS * 1e6);
  }

  /**
   * Returns the least time between a peer's requests. It is at most half the time in which writers
   * may fill a log, so a peer that copies segments gains on them at any rate.
   */
  int computeFetchIntervalMillis() {
    return HEADROOM_MILLIS
        / 2
        * Math.min(logCount, maxLogCount)
        / maxLogCount
        / Math.max(1, countFreeLogs());
  }
}
