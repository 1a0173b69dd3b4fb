package io.isoproof.checker.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * A sparse bit set of ranks. Any thread may add or test ranks; a test sees the additions of earlier
 * phases. Only the pipeline's thread grows the set, between phases.
 */
@SuppressWarnings("ReferenceEquality") // EMPTY_CHUNK is a sentinel.
public final class RankSet {
  private static final int CHUNK_SHIFT = 14;
  private static final int CHUNK_WORDS = (1 << CHUNK_SHIFT) / Long.SIZE;
  private static final VarHandle CHUNK = MethodHandles.arrayElementVarHandle(long[][].class);
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private static final long[] EMPTY_CHUNK = new long[CHUNK_WORDS];

  private final LongAdder rankCount = new LongAdder();
  private long[][] chunks = new long[0][];

  public void add(long rank) {
    int index = (int) (rank >>> CHUNK_SHIFT);
    if (chunks[index] == EMPTY_CHUNK) {
      CHUNK.compareAndSet(chunks, index, EMPTY_CHUNK, new long[CHUNK_WORDS]);
    }
    long oldWord = (long) WORD.getAndBitwiseOr(chunks[index], getWordIndex(rank), 1L << rank);
    rankCount.add(~oldWord >>> rank & 1);
  }

  public boolean contains(long rank) {
    return getBit(rank) != 0;
  }

  /** Returns 1 if the set contains {@code rank} and otherwise 0, without a branch. */
  public int getBit(long rank) {
    return (int) (chunks[(int) (rank >>> CHUNK_SHIFT)][getWordIndex(rank)] >>> rank) & 1;
  }

  /**
   * Returns the lowest member from {@code fromRank} on, or at least {@code endRank} if none is
   * below that.
   */
  long findNextRank(long fromRank, long endRank) {
    for (long rank = fromRank; rank < endRank; rank = (rank | (Long.SIZE - 1)) + 1) {
      long bits = chunks[(int) (rank >>> CHUNK_SHIFT)][getWordIndex(rank)] >>> rank;
      if (bits != 0) {
        return rank + Long.numberOfTrailingZeros(bits);
      }
    }
    return endRank;
  }

  public long countRanks() {
    return rankCount.sum();
  }

  public void ensureCapacity(long endRank) {
    int chunkCount = (int) (endRank >>> CHUNK_SHIFT) + 1;
    if (chunkCount > chunks.length) {
      int oldCount = chunks.length;
      chunks = Arrays.copyOf(chunks, chunkCount);
      Arrays.fill(chunks, oldCount, chunkCount, EMPTY_CHUNK);
    }
  }

  private static int getWordIndex(long rank) {
    return ((int) rank & ((1 << CHUNK_SHIFT) - 1)) / Long.SIZE;
  }
}
