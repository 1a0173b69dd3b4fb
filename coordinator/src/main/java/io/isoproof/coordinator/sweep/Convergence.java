package io.isoproof.coordinator.sweep;

import static java.util.Objects.requireNonNull;

import io.isoproof.workload.TaskResult;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Decides what follows each pass of rereads over a set of keys, from the lengths of the lists that
 * the nodes returned. A deadline has passed only for a pass that began after it, so a slow pass
 * never shortens the database's time to catch up. Owned by the event loop.
 */
final class Convergence {
  /** As many as a report shows of one anomaly type. */
  private static final int MAX_EXAMPLE_COUNT = 8;

  private static final long MIN_DELAY_MILLIS = 250;

  /** Limits how fast the rereads of many keys grow the history. */
  private static final long READS_PER_DELAY_MILLISECOND = 10;

  /** What to do after a pass. */
  enum Step {
    REREAD,
    /** No node has gained a missing append for the reread timeout: confirm some examples. */
    CONFIRM,
    /** Each append is on some node, and no node that lags has time left. */
    FINISH,
    /** For some key, no node has answered. */
    FAIL
  }

  private static final class KeyLengths {
    final int expected;
    final Int2IntMap byNode = new Int2IntArrayMap();

    /** The longest list that any read returned, up to {@link #expected}. */
    int longest = TaskResult.UNREAD;

    KeyLengths(int expected) {
      this.expected = expected;
      byNode.defaultReturnValue(TaskResult.UNREAD);
    }
  }

  private final SortedMap<Long, KeyLengths> keys = new TreeMap<>();
  private final long rereadTimeoutMillis;
  private final long recoveryDeadlineMillis;
  private long rereadDeadlineMillis;
  private boolean hasProgressed;
  private long passReadCount;
  private long delayMillis;

  Convergence(
      List<Long> listedKeys,
      List<Integer> expectedLengths,
      Duration rereadTimeout,
      long recoveryDeadlineMillis) {
    for (int index = 0; index < listedKeys.size(); index++) {
      keys.put(listedKeys.get(index), new KeyLengths(expectedLengths.get(index)));
    }
    rereadTimeoutMillis = rereadTimeout.toMillis();
    this.recoveryDeadlineMillis = recoveryDeadlineMillis;
  }

  /** Returns the keys for which {@code node} has not returned the whole list. */
  List<Long> listKeysToReread(int node) {
    return listKeys(lengths -> lengths.byNode.get(node) < lengths.expected);
  }

  /** Returns the keys for which {@code node} has returned less than another read did. */
  List<Long> listLaggingKeys(int node) {
    return listKeys(lengths -> Math.max(0, lengths.byNode.get(node)) < lengths.longest);
  }

  /** Returns some keys with an append that no node has, spread evenly over all of them. */
  List<Long> selectExamples() {
    List<Long> missing = listKeys(lengths -> lengths.longest < lengths.expected);
    int count = Math.min(MAX_EXAMPLE_COUNT, missing.size());
    return IntStream.range(0, count)
        .mapToObj(index -> missing.get(index * missing.size() / count))
        .toList();
  }

  void recordReread(int node, long key, int length) {
    KeyLengths lengths = requireNonNull(keys.get(key));
    passReadCount++;
    lengths.byNode.put(node, Math.max(length, lengths.byNode.get(node)));
    raiseLongest(lengths, length);
  }

  /**
   * Notes the {@code length} that a confirmation read, its own append included. Returns whether
   * that shows a loss.
   */
  boolean recordConfirmation(long key, int length) {
    KeyLengths lengths = requireNonNull(keys.get(key));
    boolean isLost = length <= lengths.expected;
    if (!isLost) {
      raiseLongest(lengths, length);
    }
    return isLost;
  }

  /** Ends a pass. Only {@code convergingNodes} are waited for. */
  Step finishPass(List<Integer> convergingNodes, long startMillis, long endMillis) {
    if (hasProgressed) {
      rereadDeadlineMillis = endMillis + rereadTimeoutMillis;
    }
    delayMillis =
        LongStream.of(rereadDeadlineMillis, recoveryDeadlineMillis)
            .filter(deadline -> deadline > startMillis)
            .map(deadline -> Math.max(0, deadline - endMillis))
            .reduce(MIN_DELAY_MILLIS + passReadCount / READS_PER_DELAY_MILLISECOND, Math::min);
    hasProgressed = false;
    passReadCount = 0;
    boolean isOverdue = startMillis >= recoveryDeadlineMillis;
    if (!listKeys(lengths -> lengths.longest == TaskResult.UNREAD).isEmpty()) {
      return isOverdue ? Step.FAIL : Step.REREAD;
    }
    // A confirmation can repair a replica, so it waits for those that lag.
    if (!isOverdue && convergingNodes.stream().anyMatch(node -> !listLaggingKeys(node).isEmpty())) {
      return Step.REREAD;
    }
    if (selectExamples().isEmpty()) {
      return Step.FINISH;
    }
    return startMillis >= rereadDeadlineMillis ? Step.CONFIRM : Step.REREAD;
  }

  /** Returns the delay between the last pass and the next. */
  Duration getDelay() {
    return Duration.ofMillis(delayMillis);
  }

  private void raiseLongest(KeyLengths lengths, int length) {
    int longest = Math.clamp(length, lengths.longest, lengths.expected);
    hasProgressed |= longest > lengths.longest;
    lengths.longest = longest;
  }

  private List<Long> listKeys(Predicate<KeyLengths> filter) {
    return keys.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
