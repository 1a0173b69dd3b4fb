package io.isoproof.checker.inference.grouping;

import io.isoproof.history.TransactionBlock;

/** Queries on the element pool of a {@link TransactionBlock}. */
public final class ElementPools {
  private ElementPools() {}

  /** Returns whether the read whose packed range is {@code range} returned {@code value}. */
  public static boolean containsValue(long[] pool, long range, long value) {
    int start = TransactionBlock.getReadOffset(range);
    for (int index = start + TransactionBlock.getReadLength(range) - 1; index >= start; index--) {
      if (pool[index] == value) {
        return true;
      }
    }
    return false;
  }
}
