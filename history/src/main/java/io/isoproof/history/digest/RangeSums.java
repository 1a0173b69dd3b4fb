package io.isoproof.history.digest;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * For each of the {@link KeyRanges}, the sum of its lists' 128-bit hashes, in two 64-bit words. A
 * sum does not depend on the order of the keys, and a list can be removed again. Not thread-safe.
 */
public final class RangeSums {
  private static final long SEED = 0x9e3779b97f4a7c15L;

  private long[] words = LongArrays.EMPTY_ARRAY;

  /**
   * Adds the first {@code length} of {@code values} as the list of {@code key}. An empty list adds
   * nothing.
   *
   * @param sign 1 to add, and -1 to remove
   */
  public void addList(long key, long[] values, int length, int sign) {
    if (length > 0) {
      long low = mixBits(key + SEED);
      long high = length;
      for (int index = 0; index < length; index++) {
        high = mixBits(high + low);
        low = mixBits(low ^ values[index]);
      }
      high = mixBits(high + low);
      addWords(KeyRanges.findRange(key), sign * high, sign * mixBits(low ^ high));
    }
  }

  public void addSums(RangeSums other) {
    for (int range = 0; range < other.words.length / 2; range++) {
      addWords(range, other.words[2 * range], other.words[2 * range + 1]);
    }
  }

  public RangeDigest createDigest(int range, int node) {
    return range < words.length / 2
        ? new RangeDigest(range, node, words[2 * range], words[2 * range + 1])
        : new RangeDigest(range, node, 0, 0);
  }

  /** Returns the digests that differ from these sums. A range without a digest has an empty one. */
  public List<RangeDigest> listMismatches(Map<Integer, RangeDigest> digestsByRange) {
    return IntStream.range(0, KeyRanges.RANGE_COUNT)
        .mapToObj(range -> digestsByRange.getOrDefault(range, RangeDigest.createEmpty(range)))
        .filter(digest -> !digest.equals(createDigest(digest.range(), digest.node())))
        .toList();
  }

  private void addWords(int range, long high, long low) {
    words = LongArrays.grow(words, 2 * range + 2);
    words[2 * range] += high;
    words[2 * range + 1] += low;
  }

  /** MurmurHash3's 64-bit finalizer, which is part of the history format. */
  private static long mixBits(long word) {
    return HashCommon.murmurHash3(word);
  }
}
