package io.isoproof.checker;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Reveals one more block of a history at each refresh. Most blocks have no times at first, and get
 * them up to four refreshes later.
 */
final class GrowingHistory implements HistorySource {
  private final HistorySource source;
  private final Set<Integer> untimedBlocks = ConcurrentHashMap.newKeySet();
  private final List<Integer> retimedBlocks = new ArrayList<>();
  private volatile int blockCount;

  GrowingHistory(HistorySource source) {
    this.source = source;
  }

  @Override
  public synchronized void refresh() {
    if (!isComplete()) {
      untimedBlocks.add(blockCount++);
    }
    for (int index : List.copyOf(untimedBlocks)) {
      if (isComplete() || blockCount > index + index * 2 % 5) {
        untimedBlocks.remove(index);
        retimedBlocks.add(index);
      }
    }
  }

  @Override
  public synchronized List<Integer> takeRetimedBlocks() {
    List<Integer> blockIndexes = List.copyOf(retimedBlocks);
    retimedBlocks.clear();
    return blockIndexes;
  }

  @Override
  public List<RecordedTransaction> listOpenInvocations() {
    return IntStream.range(blockCount, source.getBlockCount())
        .mapToObj(source::readTransactions)
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public boolean isComplete() {
    return blockCount == source.getBlockCount();
  }

  @Override
  public int getBlockCount() {
    return blockCount;
  }

  @Override
  public long getBlockBase(int blockIndex) {
    return source.getBlockBase(blockIndex);
  }

  @Override
  public void readBlock(int blockIndex, TransactionBlock target) {
    source.readBlock(Objects.checkIndex(blockIndex, blockCount), target);
    if (untimedBlocks.contains(blockIndex)) {
      Arrays.fill(target.getEarliestStarts(), Timing.NO_START);
      Arrays.fill(target.getLatestEnds(), Timing.NO_END);
    }
  }

  @Override
  public List<RecordedTransaction> readTransactions(int blockIndex) {
    return source.readTransactions(Objects.checkIndex(blockIndex, blockCount));
  }

  @Override
  public Optional<ClockEvidence> findClockEvidence(long earlierRank, long laterRank) {
    return source.findClockEvidence(earlierRank, laterRank);
  }

  @Override
  public List<Gap> getGaps() {
    return source.getGaps();
  }
}
