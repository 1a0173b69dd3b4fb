package io.isoproof.checker.inference;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One page of a cluster's keys with a committed append that some read of the sweep lacks, or that
 * the sweep has not read. The keys ascend.
 *
 * @param lengthsByNode for each node whose last read of some entry's key was incomplete, and each
 *     entry, the length of the list that it last served plus the sweep's later appends, or {@link
 *     #UNREAD}
 * @param nextKey the key at which the next page begins, or null after the last one
 */
public record KeyPage(
    List<Entry> entries, Map<String, List<Integer>> lengthsByNode, @Nullable Long nextKey) {
  /** The list length of a key that a node has not served. */
  public static final int UNREAD = -1;

  /** A key, and the length of its list on a node that lacks nothing. */
  public record Entry(long key, int expectedLength) {
    /** Returns whether a node that served {@code length} elements lacks one. */
    boolean isIncomplete(int length) {
      return length != UNREAD && length < expectedLength;
    }
  }

  public List<Long> listKeys() {
    return entries.stream().map(Entry::key).toList();
  }

  public List<Integer> listExpectedLengths() {
    return entries.stream().map(Entry::expectedLength).toList();
  }
}
