package io.isoproof.recorder;

/**
 * Health, disk use and counts of one recorder. Serializable as JSON.
 *
 * @param incarnation increases with each start; 0 until enough peers have answered
 * @param epoch the highest coordinator epoch that the recorder knows; 0 before the end of the first
 *     start, when none can have been granted
 * @param complete the disk has been caught up at some time and has shown no damage since. Until the
 *     recorder is active, also false while neither it nor a reachable peer has a recorded batch
 * @param verified the disk is no old copy: the recorder is active, or has restarted without a
 *     reboot and holds every batch that it had acknowledged
 * @param missingBatchCount batches that peers are known to hold and this recorder does not
 * @param invocationTotal covers every stored batch and every count that a writer or peer reported
 * @param lowSpace true when the run should stop and seal
 * @param full true when the recorder accepts only control records
 */
public record RecorderStatus(
    int index,
    State state,
    long incarnation,
    int epoch,
    boolean complete,
    boolean verified,
    boolean sealed,
    int streamCount,
    long batchCount,
    long missingBatchCount,
    long invocationTotal,
    long usedBytes,
    long freeBytes,
    boolean lowSpace,
    boolean full) {

  /** Whether the recorder takes part in majorities. */
  public enum State {
    /** Did not answer. All counts are 0. */
    UNREACHABLE,
    /** Started, and too few peers have answered. The first start of a run needs all of them. */
    WAITING_FOR_PEERS,
    CATCHING_UP,
    ACTIVE,
    /** A majority of the recorders lost data, so this recorder cannot prove that it caught up. */
    MAJORITY_LOST
  }

  public static RecorderStatus createUnreachable(int index) {
    return new RecorderStatus(
        index, State.UNREACHABLE, 0, 0, false, false, false, 0, 0, 0, 0, 0, 0, false, false);
  }
}
