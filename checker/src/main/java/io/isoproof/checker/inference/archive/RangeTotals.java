package io.isoproof.checker.inference.archive;

import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListSum;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * For each of the {@link KeyRanges}, a sum of lists and a count of archived keys that the sweep has
 * not read. Each thread has totals of its own, which are meaningful only when they are added up.
 */
public final class RangeTotals {
  private final Long2ObjectOpenHashMap<ListSum> sums = new Long2ObjectOpenHashMap<>();
  private final Long2LongOpenHashMap unsweptCounts = new Long2LongOpenHashMap();

  /** Returns the modifiable sum of the range of {@code key}. */
  public ListSum getSum(long key) {
    return sums.computeIfAbsent(KeyRanges.findFirstKey(key), _ -> new ListSum());
  }

  /** Gives the range of {@code key} a sum, which is 0 if it is new. */
  public void addRange(long key) {
    ListSum _ = getSum(key);
  }

  /** Returns the sums by the first key of their ranges. */
  public Map<Long, ListSum> getSumsByRange() {
    return sums;
  }

  public void addLongestRead(KeyState state) {
    getSum(state.key).addList(state.key, state.copyOrder());
  }

  /** Returns the first key of each range that has unswept keys. */
  public LongStream streamUnsweptRanges() {
    return unsweptCounts.keySet().longStream().filter(range -> unsweptCounts.get(range) != 0);
  }

  public void addTotals(RangeTotals other) {
    other.sums.forEach((range, sum) -> getSum(range).addSum(sum));
    other.unsweptCounts.forEach(unsweptCounts::addTo);
  }

  void addUnsweptCount(long key, int increment) {
    if (increment != 0) {
      unsweptCounts.addTo(KeyRanges.findFirstKey(key), increment);
    }
  }
}
