package io.isoproof.coordinator.sweep;

import io.isoproof.checker.inference.KeyPage;
import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys.Page;
import io.isoproof.workload.TaskResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The length that each node last served for keys that the checker found incomplete, in whichever
 * step. Lengths are enough, because the checker proves an anomaly if one list is not a prefix of
 * another.
 */
final class IncompleteLists {
  private final List<Long> keys;
  private final List<Integer> expectedLengths;
  private final int[][] lengthsByNode;

  /** For each key, the longest list that a reread returned, up to the expected length. */
  private final int[] longestLengths;

  private final BitSet rereadKeyIndexes = new BitSet();

  /** The nodes that have served a list shorter than the expected one in the current pass. */
  private final BitSet incompleteNodeIndexes = new BitSet();

  /** Starts with the reads that the history has for the keys of {@code page}. */
  IncompleteLists(Page page, List<SweptNode> nodes) {
    keys = page.keys();
    expectedLengths = new ArrayList<>(page.expectedLengths());
    longestLengths = new int[keys.size()];
    lengthsByNode = new int[nodes.size()][keys.size()];
    List<Integer> unreadLengths = Collections.nCopies(keys.size(), KeyPage.UNREAD);
    for (SweptNode node : nodes) {
      Arrays.setAll(
          lengthsByNode[node.index],
          page.lengthsByNode().getOrDefault(node.name, unreadLengths)::get);
    }
  }

  /** Returns the keys for which some node has served a list, or else those for which none has. */
  List<Long> selectKeys(boolean isServed) {
    return listKeys(
        index ->
            isServed
                == Arrays.stream(lengthsByNode)
                    .anyMatch(lengths -> lengths[index] != KeyPage.UNREAD));
  }

  /** Returns whether no reread has answered for some key that a node has served before. */
  boolean lacksRereadOfServedKey() {
    return selectKeys(true).stream()
        .anyMatch(key -> !rereadKeyIndexes.get(Collections.binarySearch(keys, key)));
  }

  void startPass() {
    incompleteNodeIndexes.clear();
  }

  /** Returns whether the reread of {@code key} on node {@code nodeIndex} need not be repeated. */
  boolean recordRead(int nodeIndex, int servingNodeIndex, long key, int length) {
    if (length == TaskResult.UNREAD) {
      return false;
    }
    int index = Collections.binarySearch(keys, key);
    int expectedLength = expectedLengths.get(index);
    lengthsByNode[servingNodeIndex][index] = length;
    longestLengths[index] = Math.clamp(length, longestLengths[index], expectedLength);
    rereadKeyIndexes.set(index);
    if (length < expectedLength) {
      incompleteNodeIndexes.set(servingNodeIndex);
    }
    return length >= expectedLength && !isShorter(nodeIndex, index, expectedLength);
  }

  /**
   * Returns whether {@code length}, which includes the confirming append, shows a loss. Every node
   * must show the other appends of that list, which may have indeterminate ones that no read had
   * returned.
   */
  boolean recordConfirmation(long key, int length) {
    int index = Collections.binarySearch(keys, key);
    int expectedLength = expectedLengths.get(index);
    longestLengths[index] = Math.max(expectedLength, length - 1);
    expectedLengths.set(index, longestLengths[index]);
    return length <= expectedLength;
  }

  int getExpectedLength(long key) {
    return expectedLengths.get(Collections.binarySearch(keys, key));
  }

  /** Returns whether the node itself has served an incomplete list in the current pass. */
  boolean hasServedIncompleteList(int nodeIndex) {
    return incompleteNodeIndexes.get(nodeIndex);
  }

  /** Returns the keys for which the node last served less than a reread has returned. */
  List<Long> listLaggingKeys(int nodeIndex) {
    return listKeys(index -> isShorter(nodeIndex, index, longestLengths[index]));
  }

  /**
   * Returns whether another node has served a longer list. That can exceed the expected length, if
   * a reread was the first to return an indeterminate append.
   */
  boolean isBehindOtherNode(int nodeIndex) {
    return Arrays.stream(lengthsByNode)
        .anyMatch(
            lengths ->
                IntStream.range(0, keys.size())
                    .anyMatch(index -> isShorter(nodeIndex, index, lengths[index])));
  }

  private boolean isShorter(int nodeIndex, int keyIndex, int otherLength) {
    int length = lengthsByNode[nodeIndex][keyIndex];
    return length != KeyPage.UNREAD && length < otherLength;
  }

  /** Returns the keys that some node has reread, with an append that no reread has returned. */
  List<Long> listMissingKeys() {
    return listKeys(
        index -> rereadKeyIndexes.get(index) && longestLengths[index] < expectedLengths.get(index));
  }

  /** Returns up to {@code maxCount} of {@link #listMissingKeys}, at equal distances. */
  List<Long> selectKeysEvenly(int maxCount) {
    List<Long> missingKeys = listMissingKeys();
    int count = Math.min(maxCount, missingKeys.size());
    return IntStream.range(0, count)
        .mapToObj(index -> missingKeys.get(index * missingKeys.size() / count))
        .toList();
  }

  /**
   * Returns those of {@link #listMissingKeys} that start {@code maxCount} equal parts of their
   * missing appends. Keys ascend with time, so each period with one part's appends has a key.
   */
  List<Long> selectKeysByMissingAppends(int maxCount) {
    return selectQuantiles(listMissingKeys(), this::countMissingAppends, maxCount);
  }

  static List<Long> selectQuantiles(
      List<Long> missingKeys, ToLongFunction<Long> appendCounter, int maxCount) {
    long totalCount = missingKeys.stream().mapToLong(appendCounter).sum();
    List<Long> selectedKeys = new ArrayList<>();
    long cumulativeCount = 0;
    long partCount = 0;
    for (long key : missingKeys) {
      cumulativeCount += appendCounter.applyAsLong(key);
      long startedPartCount = Math.ceilDiv(cumulativeCount * maxCount, totalCount);
      if (startedPartCount > partCount) {
        partCount = startedPartCount;
        selectedKeys.add(key);
      }
    }
    return selectedKeys;
  }

  private long countMissingAppends(long key) {
    int index = Collections.binarySearch(keys, key);
    return (long) expectedLengths.get(index) - longestLengths[index];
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
