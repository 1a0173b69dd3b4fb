package io.isoproof.checker.inference.finishing;

import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The range of the latest ends of each block's ok transactions. Without real-time order, only a
 * lost write needs them, so a block's times are decoded on demand. Any thread may use an instance.
 */
public final class BlockEndRanges {
  private final HistorySource history;
  private final Map<Integer, Range> ranges = new ConcurrentHashMap<>();

  /** The least and the greatest end. */
  public record Range(long minEnd, long maxEnd) {}

  public BlockEndRanges(HistorySource history) {
    this.history = history;
  }

  public Range loadRange(int blockIndex) {
    return ranges.computeIfAbsent(
        blockIndex,
        _ -> {
          TransactionBlock block = new TransactionBlock();
          history.readTimes(blockIndex, block);
          return computeRange(block);
        });
  }

  /** Sets the range of a block that was decoded with its times. */
  public void storeRange(int blockIndex, TransactionBlock block) {
    ranges.put(blockIndex, computeRange(block));
  }

  /** Forgets the range of a block whose times have changed. */
  public void removeRange(int blockIndex) {
    ranges.remove(blockIndex);
  }

  private static Range computeRange(TransactionBlock block) {
    long minEnd = Long.MAX_VALUE;
    long maxEnd = Long.MIN_VALUE;
    for (int row = 0; row < block.getRowCount(); row++) {
      if (block.getOutcomes()[row] == TransactionBlock.OK) {
        minEnd = Math.min(minEnd, block.getLatestEnds()[row]);
        maxEnd = Math.max(maxEnd, block.getLatestEnds()[row]);
      }
    }
    return new Range(minEnd, maxEnd);
  }
}
