package io.isoproof.checker.inference.key;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.history.TransactionBlock;

/**
 * Packs what is known about the append of one element into a long: the writer's rank and outcome,
 * the ordinal among the writer's appends to the key, and whether another of them follows.
 */
public final class Append {
  /** No append of the element has been seen. */
  public static final long UNKNOWN = 0;

  public static final int OK = TransactionBlock.OK + 1;
  public static final int FAILED = TransactionBlock.FAIL + 1;
  public static final int INDETERMINATE = TransactionBlock.INDETERMINATE + 1;
  public static final int RANK_SHIFT = 24;

  private static final int STATUS_MASK = 3;
  private static final int INTERMEDIATE = 4;
  private static final int ORDINAL_SHIFT = 3;

  public static final int MAX_ORDINAL = (1 << (RANK_SHIFT - ORDINAL_SHIFT)) - 2;

  private Append() {}

  public static long pack(long rank, int outcome, int ordinal, boolean intermediate) {
    return rank << RANK_SHIFT
        | (long) ordinal << ORDINAL_SHIFT
        | (intermediate ? INTERMEDIATE : 0)
        | (outcome + 1);
  }

  public static long getRank(long append) {
    return append >>> RANK_SHIFT;
  }

  /** Returns all bits below the rank. They equal the status for a writer's only append to a key. */
  public static int getAttributes(long append) {
    return (int) append & ((1 << RANK_SHIFT) - 1);
  }

  public static int getStatus(long append) {
    return (int) append & STATUS_MASK;
  }

  public static boolean isOk(long append) {
    return getStatus(append) == OK;
  }

  /** Returns 1 if {@link #isOk} and otherwise 0, without a branch. */
  public static int getOkBit(long append) {
    return ((getStatus(append) ^ OK) - 1) >>> (Integer.SIZE - 1);
  }

  /** Returns whether the writer is known and its outcome is ok or indeterminate. */
  public static boolean mayCommit(long append) {
    return (append & 1) != 0;
  }

  /** Returns whether the writer's outcome is ok, or is indeterminate and a read observed it. */
  public static boolean hasCommitted(long append, RankSet observedRanks) {
    return getStatus(append) == OK
        || (getStatus(append) == INDETERMINATE && observedRanks.contains(getRank(append)));
  }

  public static boolean isIntermediate(long append) {
    return (append & INTERMEDIATE) != 0;
  }

  public static boolean isFirst(long append) {
    return getAttributes(append) >>> ORDINAL_SHIFT == 0;
  }

  /** Returns a number that is consecutive for one writer's consecutive appends to a key. */
  public static long getSequence(long append) {
    return append >>> ORDINAL_SHIFT;
  }
}
