package io.isoproof.checker.search;

import io.isoproof.checker.graph.EdgeKind;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The edges into one page that may be part of a cycle of two transactions. One thread owns an
 * instance.
 */
final class PairCandidates {
  // A candidate packs the source, the target's row and the kind.
  private static final int ROW_SHIFT = EdgeKind.BITS;
  private static final int SOURCE_SHIFT = ROW_SHIFT + Character.SIZE;

  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private long[] candidates;
  private int size;
  private long minSource = Long.MAX_VALUE;
  private long maxSource;

  PairCandidates(int initialCapacity) {
    candidates = new long[initialCapacity];
  }

  /** Calls must be in ascending order of {@code targetRow}. */
  void addEdge(long source, int targetRow, int kind) {
    if (size == candidates.length) {
      candidates = LongArrays.grow(candidates, size + 1);
    }
    candidates[size++] = source << SOURCE_SHIFT | (long) targetRow << ROW_SHIFT | kind;
    minSource = Math.min(minSource, source);
    maxSource = Math.max(maxSource, source);
  }

  /**
   * Sorts by source and then by target. The targets are already in order and the sources have a
   * narrow range, so a stable radix sort needs two or three passes.
   */
  void sortEdges() {
    long[] sorted = new long[size];
    int[] offsets = new int[DIGIT_MASK + 2];
    for (int shift = 0; (maxSource - minSource) >> shift > 0; shift += DIGIT_BITS) {
      Arrays.fill(offsets, 0);
      for (int index = 0; index < size; index++) {
        offsets[getDigit(index, shift) + 1]++;
      }
      for (int digit = 0; digit < DIGIT_MASK; digit++) {
        offsets[digit + 1] += offsets[digit];
      }
      for (int index = 0; index < size; index++) {
        sorted[offsets[getDigit(index, shift)]++] = candidates[index];
      }
      long[] previous = candidates;
      candidates = sorted;
      sorted = previous;
    }
  }

  int size() {
    return size;
  }

  long getSource(int index) {
    return candidates[index] >>> SOURCE_SHIFT;
  }

  int getTargetRow(int index) {
    return (char) (candidates[index] >>> ROW_SHIFT);
  }

  int getKind(int index) {
    return (int) candidates[index] & EdgeKind.MASK;
  }

  /** Returns whether another edge with the same source and target follows {@code index}. */
  boolean hasNextParallelEdge(int index) {
    return index + 1 < size && (candidates[index] ^ candidates[index + 1]) >>> ROW_SHIFT == 0;
  }

  private int getDigit(int index, int shift) {
    return (int) ((getSource(index) - minSource) >>> shift) & DIGIT_MASK;
  }
}
