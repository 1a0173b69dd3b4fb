package io.isoproof.checker.oracle;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * A correct database whose transactions have many write skews and unread appends. Late replies and
 * timeouts make the ranks differ from the commit order. An element is the index of its commit.
 *
 * @param concurrency the greatest age of a snapshot and the usual delay of a reply, in commits
 * @param siteCount 1 for strong snapshot isolation. With more, a snapshot has the commits that its
 *     site has learned, which gives long forks but no G-single
 * @param unreadKeyCount the number of keys that are never read
 */
record BlindAppendDatabase(int concurrency, int siteCount, int unreadKeyCount) {
  private static final int MAX_LIST_LENGTH = 6;

  List<RecordedTransaction> generateHistory(long seed, int transactionCount) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<Long, List<Long>> lists = new HashMap<>();
    long[] readKeys = LongStream.range(0, concurrency).toArray();
    int[] sites = random.ints(transactionCount, 0, siteCount).toArray();
    int[][] vectorClocks = new int[siteCount][siteCount];
    List<RecordedTransaction> history = new ArrayList<>();
    for (int index = 0; index < transactionCount; index++) {
      int[] clock = vectorClocks[sites[index]];
      if (random.nextInt(concurrency) < siteCount) {
        int[] learned = vectorClocks[random.nextInt(siteCount)];
        Arrays.setAll(clock, site -> Math.max(clock[site], learned[site]));
      }
      int snapshot = siteCount == 1 ? index - random.nextInt(concurrency) : index;
      IntPredicate isVisible = writer -> writer < Math.min(snapshot, clock[sites[writer]]);
      List<MicroOperation> operations = new ArrayList<>();
      for (int slot : random.ints(4, 0, concurrency).distinct().toArray()) {
        List<Long> list = lists.computeIfAbsent(readKeys[slot], _ -> new ArrayList<>());
        if (random.nextInt(4) > 0
            || !tryAppend(readKeys[slot], list, index, isVisible, operations)) {
          operations.add(
              new MicroOperation.Read(
                  readKeys[slot],
                  list.stream().filter(each -> isVisible.test(each.intValue())).toList()));
        }
        readKeys[slot] += list.size() < MAX_LIST_LENGTH ? 0 : concurrency;
      }
      for (long key : random.longs(random.nextInt(9), -unreadKeyCount, 0).toArray()) {
        tryAppend(
            key, lists.computeIfAbsent(key, _ -> new ArrayList<>()), index, isVisible, operations);
      }
      clock[sites[index]] = index + 1;
      int delay = random.nextInt(concurrency * (random.nextInt(100) == 0 ? 100 : 1));
      boolean isOk = random.nextInt(20) > 0;
      history.add(
          RecordedTransaction.of(
              "t" + index,
              index,
              isOk ? Outcome.OK : Outcome.INDETERMINATE,
              operations,
              Timing.of(snapshot, isOk ? index + delay : snapshot + delay)));
    }
    history.sort(Comparator.comparingLong(transaction -> transaction.timing().endStamp()));
    return history;
  }

  /** Appends unless the last writer of {@code key} is outside the snapshot. */
  private static boolean tryAppend(
      long key,
      List<Long> list,
      long element,
      IntPredicate isVisible,
      List<MicroOperation> operations) {
    if (!list.isEmpty() && !isVisible.test(list.getLast().intValue())) {
      return false;
    }
    list.add(element);
    return operations.add(new MicroOperation.Append(key, element));
  }
}
