package io.isoproof.checker.graph;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/**
 * A set of ranks whose size does not depend on the history's, and which takes a few bits for each
 * of many consecutive ranks. One thread owns an instance.
 */
public final class SparseRankSet {
  private static final int RETAINED_WORD_COUNT = 8;

  /** By the first rank of each word, its index in {@link #words}. */
  private final Long2IntOpenHashMap wordIndexes = new Long2IntOpenHashMap(RETAINED_WORD_COUNT);

  /** Pairs of a first rank and the bits of the 64 ranks from it on. */
  private final LongArrayList words = new LongArrayList();

  private long size;

  public void add(long rank) {
    int index = wordIndexes.getOrDefault(rank & -Long.SIZE, words.size());
    if (index == words.size()) {
      wordIndexes.put(rank & -Long.SIZE, index);
      words.add(rank & -Long.SIZE);
      words.add(0);
    }
    long bits = words.getLong(index + 1);
    size += ~bits >>> rank & 1;
    words.set(index + 1, bits | 1L << rank);
  }

  public boolean contains(long rank) {
    int index = wordIndexes.getOrDefault(rank & -Long.SIZE, -1);
    return index >= 0 && (words.getLong(index + 1) >>> rank & 1) != 0;
  }

  public long size() {
    return size;
  }

  /** Visits the ranks in an unspecified order. */
  public void forEach(LongConsumer consumer) {
    for (int index = 0; index < words.size(); index += 2) {
      for (long bits = words.getLong(index + 1); bits != 0; bits &= bits - 1) {
        consumer.accept(words.getLong(index) + Long.numberOfTrailingZeros(bits));
      }
    }
  }

  public void clear() {
    wordIndexes.clear();
    if (words.size() > 2 * RETAINED_WORD_COUNT) {
      wordIndexes.trim(RETAINED_WORD_COUNT);
    }
    words.clear();
    size = 0;
  }
}
