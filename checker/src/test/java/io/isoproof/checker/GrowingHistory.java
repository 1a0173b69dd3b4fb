package io.isoproof.checker;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Reveals one more block of a history at each refresh. */
final class GrowingHistory implements HistorySource {
  private final HistorySource whole;
  private volatile int blockCount;

  GrowingHistory(HistorySource whole) {
    this.whole = whole;
  }

  @Override
  public synchronized void refresh() {
    blockCount = Math.min(blockCount + 1, whole.getBlockCount());
  }

  @Override
  public boolean isComplete() {
    return blockCount == whole.getBlockCount();
  }

  @Override
  public int getBlockCount() {
    return blockCount;
  }

  @Override
  public long getBlockBase(int blockIndex) {
    return whole.getBlockBase(blockIndex);
  }

  @Override
  public void readBlock(int blockIndex, TransactionBlock target) {
    whole.readBlock(Objects.checkIndex(blockIndex, blockCount), target);
  }

  @Override
  public List<RecordedTransaction> readTransactions(int blockIndex) {
    return whole.readTransactions(Objects.checkIndex(blockIndex, blockCount));
  }

  @Override
  public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
    return whole.findClockEvidence(earlierRank, laterRank);
  }

  @Override
  public List<Gap> getGaps() {
    return whole.getGaps();
  }
}
