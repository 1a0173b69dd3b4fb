package io.isoproof.coordinator.sweep;

import io.isoproof.workload.TaskResult;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The lengths that each node has returned for keys that the checker found incomplete. Lengths are
 * enough, because the checker proves an anomaly if one list is not a prefix of another.
 */
final class IncompleteLists {
  private final List<Long> keys;
  private final List<Integer> expectedLengths;
  private final int[][] lengthsByNode;

  /** For each key, the longest list that any read returned, up to the expected length. */
  private final int[] longestLengths;

  /** Starts with no reads of {@code keys}, which ascend. */
  IncompleteLists(List<Long> keys, List<Integer> expectedLengths, int nodeCount) {
    this.keys = keys;
    this.expectedLengths = expectedLengths;
    longestLengths = new int[keys.size()];
    lengthsByNode = new int[nodeCount][keys.size()];
    Arrays.stream(lengthsByNode).forEach(lengths -> Arrays.fill(lengths, TaskResult.UNREAD));
  }

  /** Returns whether {@code length} is that of the whole list. */
  boolean recordRead(int nodeIndex, long key, int length) {
    int index = Collections.binarySearch(keys, key);
    lengthsByNode[nodeIndex][index] = Math.max(length, lengthsByNode[nodeIndex][index]);
    longestLengths[index] = Math.clamp(length, longestLengths[index], expectedLengths.get(index));
    return length >= expectedLengths.get(index);
  }

  /** Returns whether {@code length}, which includes the confirming append, shows a loss. */
  boolean recordConfirmation(long key, int length) {
    int index = Collections.binarySearch(keys, key);
    longestLengths[index] = expectedLengths.get(index);
    return length <= expectedLengths.get(index);
  }

  /** Returns the keys for which the node has returned less than another read did. */
  List<Long> listLaggingKeys(int nodeIndex) {
    int[] lengths = lengthsByNode[nodeIndex];
    return listKeys(
        index -> lengths[index] != TaskResult.UNREAD && lengths[index] < longestLengths[index]);
  }

  /** Returns the keys that some node has read, with an append that no read has returned. */
  List<Long> listMissingKeys() {
    return listKeys(
        index ->
            longestLengths[index] < expectedLengths.get(index)
                && Arrays.stream(lengthsByNode)
                    .anyMatch(lengths -> lengths[index] != TaskResult.UNREAD));
  }

  long countMissingAppends() {
    return IntStream.range(0, keys.size())
        .mapToLong(index -> expectedLengths.get(index) - longestLengths[index])
        .sum();
  }

  private List<Long> listKeys(IntPredicate filter) {
    return IntStream.range(0, keys.size()).filter(filter).mapToObj(keys::get).toList();
  }
}
