package io.isoproof.checker.graph;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;

/**
 * A sparse bit set of ranks. Any thread may add or test ranks; a test sees the additions of earlier
 * phases. Only the pipeline's thread grows the set, between phases.
 */
public final class RankSet {
  private static final int CHUNK_SHIFT = 14;
  private static final int CHUNK_WORDS = (1 << CHUNK_SHIFT) / Long.SIZE;
  private static final VarHandle CHUNK = MethodHandles.arrayElementVarHandle(long[][].class);
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  private long[][] chunks = new long[0][];

  public void add(long rank) {
    int index = (int) (rank >>> CHUNK_SHIFT);
    if (chunks[index] == null) {
      CHUNK.compareAndSet(chunks, index, (long[]) null, new long[CHUNK_WORDS]);
    }
    long _ = (long) WORD.getAndBitwiseOr(chunks[index], getWordIndex(rank), 1L << rank);
  }

  public boolean contains(long rank) {
    long[] chunk = chunks[(int) (rank >>> CHUNK_SHIFT)];
    return chunk != null && (chunk[getWordIndex(rank)] & (1L << rank)) != 0;
  }

  public long countRanks() {
    return Arrays.stream(chunks)
        .filter(Objects::nonNull)
        .flatMapToLong(Arrays::stream)
        .map(Long::bitCount)
        .sum();
  }

  void ensureCapacity(long rankCount) {
    int chunkCount = (int) (rankCount >>> CHUNK_SHIFT) + 1;
    if (chunkCount > chunks.length) {
      chunks = Arrays.copyOf(chunks, chunkCount);
    }
  }

  private static int getWordIndex(long rank) {
    return (int) (rank / Long.SIZE) & (CHUNK_WORDS - 1);
  }
}
