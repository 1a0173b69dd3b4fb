package io.isoproof.history;

import java.util.BitSet;
import java.util.Optional;

/**
 * Times on one recorder clock, for blocks in which it orders transactions that the history's own
 * timeline does not. They must not be compared with the times of any other timeline. Any thread may
 * use an instance.
 */
public interface SupplementaryTimeline {
  /** Returns the indexes of the blocks that have times. */
  BitSet getBlockIndexes();

  /**
   * As {@link HistorySource#readTimes}, for one of {@link #getBlockIndexes}. Starts and ends that
   * are far from every uncertain period are left out.
   */
  void readTimes(int blockIndex, TransactionBlock target);

  /** As {@link HistorySource#findClockEvidence}, for two ranks in those blocks. */
  Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank);
}
