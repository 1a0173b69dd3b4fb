package io.isoproof.history;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** A key test that {@link BlockBounds} can refute without the block's keys. Immutable. */
public final class KeyIntervals implements LongPredicate {
  private final long[] firstKeys;
  private final long[] lastKeys;
  private final LongPredicate keyTest;

  private KeyIntervals(LongSet firstKeys, LongUnaryOperator lastKeyFinder, LongPredicate keyTest) {
    this.firstKeys = firstKeys.longStream().sorted().toArray();
    lastKeys = Arrays.stream(this.firstKeys).map(lastKeyFinder).toArray();
    this.keyTest = keyTest;
  }

  /** Selects {@code keys}, which must not change. */
  public static KeyIntervals ofKeys(LongSet keys) {
    return new KeyIntervals(keys, key -> key, keys::contains);
  }

  /**
   * Selects disjoint intervals.
   *
   * @param firstKeyFinder returns the first key of any key's interval
   * @param lastKeyFinder returns the last
   */
  public static KeyIntervals ofIntervals(
      LongSet firstKeys, LongUnaryOperator firstKeyFinder, LongUnaryOperator lastKeyFinder) {
    return new KeyIntervals(
        firstKeys, lastKeyFinder, key -> firstKeys.contains(firstKeyFinder.applyAsLong(key)));
  }

  @Override
  public boolean test(long key) {
    return keyTest.test(key);
  }

  boolean overlapsInterval(long firstKey, long lastKey) {
    int index = Arrays.binarySearch(lastKeys, firstKey);
    return index >= 0 || (~index < firstKeys.length && firstKeys[~index] <= lastKey);
  }
}
