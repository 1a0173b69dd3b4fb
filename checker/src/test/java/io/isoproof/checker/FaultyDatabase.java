package io.isoproof.checker;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Runs random transactions one at a time, with a random selection of rare defects. */
final class FaultyDatabase {
  private enum Defect {
    STALE_READ,
    DELAYED_APPEND,
    LOST_APPEND,
    ROLLED_BACK_LIST,
    FAILED_COMMIT,
    GARBAGE,
    EARLY_INTERVAL
  }

  private final SplittableRandom random;
  private final Set<Defect> defects = EnumSet.noneOf(Defect.class);
  private final Map<Long, List<Long>> lists = new TreeMap<>();
  private final Deque<MicroOperation.Append> delayedAppends = new ArrayDeque<>();
  private final List<RecordedTransaction> transactions = new ArrayList<>();
  private final int liveKeyCount;
  private final int indeterminatePercent;
  private final boolean hasQueries;
  private long nextValue;

  private FaultyDatabase(long seed) {
    random = new SplittableRandom(seed);
    Arrays.stream(Defect.values()).filter(_ -> random.nextInt(4) == 0).forEach(defects::add);
    liveKeyCount = 2 + random.nextInt(6);
    indeterminatePercent = random.nextBoolean() ? 5 : 40;
    hasQueries = seed % 3 == 0;
  }

  static List<RecordedTransaction> generateHistory(long seed, int transactionCount) {
    FaultyDatabase database = new FaultyDatabase(seed);
    for (int index = 0; index < transactionCount; index++) {
      database.runTransaction(index);
    }
    if (database.random.nextBoolean()) {
      database.runSweep();
    }
    return database.transactions;
  }

  private boolean triggerDefect(Defect defect) {
    return defects.contains(defect) && random.nextInt(20) == 0;
  }

  private void runTransaction(int index) {
    Outcome definiteOutcome = random.nextInt(8) == 0 ? Outcome.FAIL : Outcome.OK;
    Outcome outcome =
        random.nextInt(100) < indeterminatePercent ? Outcome.INDETERMINATE : definiteOutcome;
    boolean commits = definiteOutcome == Outcome.OK || triggerDefect(Defect.FAILED_COMMIT);
    List<MicroOperation> operations = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(4); remaining > 0; remaining--) {
      long key = index / 12L + random.nextInt(liveKeyCount);
      operations.add(random.nextBoolean() ? readList(key) : appendValue(key, commits));
    }
    if (!delayedAppends.isEmpty() && random.nextInt(4) == 0) {
      MicroOperation.Append append = delayedAppends.remove();
      getList(append.key()).add(append.value());
    }
    long time = index * 10L - (triggerDefect(Defect.EARLY_INTERVAL) ? 60 : 0);
    Timing timing =
        new Timing(0, time - random.nextInt(30), time + random.nextInt(30), index * 1_000_000L, 1);
    transactions.add(
        RecordedTransaction.of("t" + index, random.nextInt(8), outcome, operations, timing));
  }

  private MicroOperation readList(long key) {
    List<Long> list = getList(key);
    if (triggerDefect(Defect.ROLLED_BACK_LIST) && !list.isEmpty()) {
      list.removeLast();
    }
    if (triggerDefect(Defect.GARBAGE)) {
      list.add(nextValue++);
    }
    int length = triggerDefect(Defect.STALE_READ) ? random.nextInt(list.size() + 1) : list.size();
    return new MicroOperation.Read(
        key,
        List.copyOf(list.subList(0, length)),
        hasQueries && nextValue % 2 == 0 ? QueryKind.KEY_RANGE : QueryKind.NONE);
  }

  private MicroOperation appendValue(long key, boolean commits) {
    MicroOperation.Append append = new MicroOperation.Append(key, nextValue++);
    if (commits && triggerDefect(Defect.DELAYED_APPEND)) {
      delayedAppends.add(append);
    } else if (commits && !triggerDefect(Defect.LOST_APPEND)) {
      getList(key).add(append.value());
    }
    return append;
  }

  private void runSweep() {
    Timing timing = Timing.of(transactions.size() * 10L, transactions.size() * 11L);
    lists.forEach(
        (key, list) ->
            transactions.add(
                new RecordedTransaction(
                    "s" + key,
                    -1,
                    Outcome.OK,
                    true,
                    List.of(new MicroOperation.Read(key, List.copyOf(list))),
                    timing,
                    null,
                    null,
                    null)));
  }

  private List<Long> getList(long key) {
    return lists.computeIfAbsent(key, _ -> new ArrayList<>());
  }
}
