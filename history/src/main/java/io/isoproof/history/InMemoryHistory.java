package io.isoproof.history;

import java.util.List;
import java.util.Optional;

/**
 * An immutable history over a list of transactions, for small inputs. A transaction's rank is its
 * list index, and all stamps are taken to be on one clock.
 */
public final class InMemoryHistory implements HistorySource {
  private static final int DEFAULT_BLOCK_SIZE = 1 << 15;

  private final List<RecordedTransaction> transactions;
  private final int blockSize;
  private final List<Gap> gaps;

  public InMemoryHistory(List<RecordedTransaction> transactions) {
    this(transactions, DEFAULT_BLOCK_SIZE, List.of());
  }

  /** Creates a history with {@code blockSize} rows in each block but the last. */
  public InMemoryHistory(List<RecordedTransaction> transactions, int blockSize, List<Gap> gaps) {
    if (blockSize <= 0) {
      throw new IllegalArgumentException("blockSize must be positive, but is " + blockSize);
    }
    this.transactions = List.copyOf(transactions);
    this.blockSize = blockSize;
    this.gaps = List.copyOf(gaps);
  }

  @Override
  public int getBlockCount() {
    return Math.ceilDiv(transactions.size(), blockSize);
  }

  @Override
  public long getBlockBase(int blockIndex) {
    return Math.min((long) blockIndex * blockSize, transactions.size());
  }

  @Override
  public void readBlock(int blockIndex, TransactionBlock target) {
    TransactionBlockBuilder builder = new TransactionBlockBuilder();
    for (RecordedTransaction transaction : readTransactions(blockIndex)) {
      Timing timing = transaction.timing();
      builder.addTransaction(transaction, timing.startStamp(), timing.endStamp());
    }
    builder.buildInto(target);
  }

  @Override
  public List<RecordedTransaction> readTransactions(int blockIndex) {
    return transactions.subList((int) getBlockBase(blockIndex), (int) getBlockBase(blockIndex + 1));
  }

  @Override
  public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
    long end = getTransaction(earlierRank).timing().endStamp();
    long start = getTransaction(laterRank).timing().startStamp();
    return end < start ? Optional.of(new ClockEvidence.LineOrder()) : Optional.empty();
  }

  @Override
  public List<Gap> getGaps() {
    return gaps;
  }
}
