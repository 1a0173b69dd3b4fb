package io.isoproof.checker.inference;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a cluster's keys with a committed append that some read of the sweep lacks, or that
 * the sweep has not read. The keys ascend.
 *
 * @param nextKey the key at which the next page begins, or null after the last one
 */
public record KeyPage(List<Entry> entries, @Nullable Long nextKey) {
  /** A key, and the length of its list on a node that lacks nothing. */
  public record Entry(long key, int expectedLength) {}

  public List<Long> listKeys() {
    return entries.stream().map(Entry::key).toList();
  }

  public List<Integer> listExpectedLengths() {
    return entries.stream().map(Entry::expectedLength).toList();
  }
}
