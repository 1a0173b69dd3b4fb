package io.isoproof.checker.oracle;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Generates a small history by executing transactions with a random set of defects, so that many
 * histories are close to the boundary between two models. One thread owns an instance.
 */
final class RandomHistory {
  private static final int MAX_TRANSACTION_COUNT = 7;

  private final SplittableRandom random;
  private final Set<Defect> defects = EnumSet.allOf(Defect.class);
  private final int keyCount;
  private final int processCount;
  private final int maxDuration;

  /** Chooses the reads that queries answer, in a third of the histories. */
  private final SplittableRandom queryRandom;

  private final boolean hasQueries;

  /** The transactions in commit order, before their reads have results. */
  private final List<Plan> plans = new ArrayList<>();

  private long elementCount;

  /**
   * A defect is present in one of {@code historyOdds} histories, and is then triggered half the
   * time.
   */
  private enum Defect {
    STALE_SNAPSHOT(2),
    FORKED_SNAPSHOT(3),
    UNCHECKED_CONFLICT(3),
    REORDERED_COMMIT(4),
    UNREPEATABLE_READ(8),
    READ_OF_LATER_COMMIT(10),
    REORDERED_KEY(10),
    INCOMPLETE_ROLLBACK(12),
    DIRTY_READ(6),
    DROPPED_COMMIT(20),
    CORRUPT_READ(12);

    private final int historyOdds;

    Defect(int historyOdds) {
      this.historyOdds = historyOdds;
    }
  }

  /** A transaction whose appends to key {@code k} take effect at {@code positions.get(k)}. */
  private record Plan(
      List<MicroOperation> operations,
      int snapshot,
      List<Integer> positions,
      Outcome outcome,
      boolean isApplied) {}

  private RandomHistory(long seed) {
    random = new SplittableRandom(seed);
    defects.removeIf(defect -> !drawOneIn(defect.historyOdds));
    keyCount = random.nextInt(1, 6);
    processCount = random.nextInt(2, 12);
    maxDuration = random.nextInt(1, 8);
    queryRandom = new SplittableRandom(seed).split();
    hasQueries = queryRandom.nextInt(3) == 0;
  }

  static List<RecordedTransaction> generateHistory(long seed) {
    return new RandomHistory(seed).generateTransactions();
  }

  /**
   * Returns {@code history} with one more transaction, which reads some of a key's elements in any
   * order.
   */
  static List<RecordedTransaction> addArbitraryRead(
      List<RecordedTransaction> history, SplittableRandom random) {
    long key = random.nextInt(2);
    List<Long> values = new ArrayList<>();
    history.forEach(writer -> values.addAll(listAppends(writer.microOperations(), key)));
    values.removeIf(_ -> random.nextInt(3) == 0);
    if (random.nextBoolean()) {
      Collections.shuffle(values, random);
    }
    List<RecordedTransaction> extended = new ArrayList<>(history);
    extended.add(
        random.nextInt(history.size() + 1),
        new RecordedTransaction(
            "added",
            -1,
            Outcome.OK,
            false,
            List.of(new Read(key, values)),
            Timing.of(Timing.NO_START, Timing.NO_END),
            null,
            null,
            null));
    return extended;
  }

  private List<RecordedTransaction> generateTransactions() {
    int count = random.nextInt(2, MAX_TRANSACTION_COUNT + 1);
    int maxOperationCount = random.nextInt(2, 5);
    while (plans.size() < count) {
      plans.add(planTransaction(random.nextInt(1, maxOperationCount + 1)));
    }
    List<Plan> clientOrder = new ArrayList<>(plans);
    if (isTriggered(Defect.REORDERED_COMMIT)) {
      Collections.shuffle(clientOrder, random);
    }
    List<RecordedTransaction> history = new ArrayList<>();
    clientOrder.forEach(plan -> history.add(recordTransaction(plan, history.size(), false)));
    if (drawOneIn(3)) {
      List<MicroOperation> reads =
          LongStream.range(0, keyCount)
              .<MicroOperation>mapToObj(key -> new Read(key, null))
              .toList();
      int time = drawOneIn(4) ? count : count + 2 * maxDuration;
      history.add(
          recordTransaction(new Plan(reads, count, List.of(), Outcome.OK, false), time, true));
    }
    perturbRanks(history);
    return history;
  }

  private Plan planTransaction(int operationCount) {
    List<MicroOperation> operations =
        random
            .longs(operationCount, 0, keyCount)
            .<MicroOperation>mapToObj(
                key -> drawOneIn(2) ? new Append(key, ++elementCount) : new Read(key, null))
            .toList();
    int index = plans.size();
    int snapshot = isTriggered(Defect.STALE_SNAPSHOT) ? random.nextInt(index + 1) : index;
    boolean hasConflict =
        plans.subList(snapshot, index).stream()
            .anyMatch(
                other ->
                    other.isApplied()
                        && operations.stream()
                            .anyMatch(
                                operation ->
                                    operation instanceof Append
                                        && !listAppends(other.operations(), operation.key())
                                            .isEmpty()));
    boolean commits = !drawOneIn(12) && (!hasConflict || isTriggered(Defect.UNCHECKED_CONFLICT));
    Outcome outcome = commits ? Outcome.OK : Outcome.FAIL;
    return new Plan(
        operations,
        snapshot,
        random
            .ints(keyCount, -1, index + 1)
            .mapToObj(position -> isTriggered(Defect.REORDERED_KEY) ? position : index)
            .toList(),
        drawOneIn(7) ? Outcome.INDETERMINATE : outcome,
        commits ? !isTriggered(Defect.DROPPED_COMMIT) : isTriggered(Defect.INCOMPLETE_ROLLBACK));
  }

  private RecordedTransaction recordTransaction(Plan plan, int time, boolean sweep) {
    int[] snapshots =
        random
            .ints(keyCount, 0, plan.snapshot() + 1)
            .map(older -> !sweep && isTriggered(Defect.FORKED_SNAPSHOT) ? older : plan.snapshot())
            .toArray();
    List<MicroOperation> operations = new ArrayList<>();
    for (MicroOperation operation : plan.operations()) {
      int key = (int) operation.key();
      boolean hasResult =
          operation instanceof Read && (plan.outcome() == Outcome.OK || drawOneIn(3));
      operations.add(
          hasResult
              ? new Read(key, executeRead(plan, key, snapshots[key], operations), drawQueryKind())
              : operation);
    }
    Timing timing =
        Timing.of(
            drawOneIn(30) ? Timing.NO_START : (long) time - random.nextInt(maxDuration),
            drawOneIn(30) ? Timing.NO_END : (long) time + random.nextInt(maxDuration));
    return new RecordedTransaction(
        "T" + time,
        random.nextInt(processCount),
        plan.outcome(),
        sweep,
        operations,
        timing,
        null,
        null,
        null);
  }

  private QueryKind drawQueryKind() {
    return hasQueries ? QueryKind.fromCode(queryRandom.nextInt(3)) : QueryKind.NONE;
  }

  private List<Long> executeRead(
      Plan reader, int key, int snapshot, List<MicroOperation> earlierOperations) {
    int limit = chooseReadLimit(snapshot);
    List<Long> elements = new ArrayList<>();
    for (int position = -1; position < limit; position++) {
      for (Plan writer : plans) {
        if ((writer.isApplied() || isTriggered(Defect.DIRTY_READ))
            && !writer.equals(reader)
            && writer.positions().get(key) == position) {
          elements.addAll(listAppends(writer.operations(), key));
        }
      }
    }
    elements.addAll(listAppends(earlierOperations, key));
    if (isTriggered(Defect.CORRUPT_READ) && drawOneIn(2) && !elements.isEmpty()) {
      corruptList(elements);
    }
    return elements;
  }

  private int chooseReadLimit(int snapshot) {
    if (isTriggered(Defect.READ_OF_LATER_COMMIT)) {
      return random.nextInt(snapshot, plans.size() + 1);
    }
    return isTriggered(Defect.UNREPEATABLE_READ) ? random.nextInt(snapshot + 1) : snapshot;
  }

  private void corruptList(List<Long> elements) {
    int index = random.nextInt(elements.size());
    switch (random.nextInt(4)) {
      case 0 -> elements.removeLast();
      case 1 -> elements.remove(index);
      case 2 -> Collections.swap(elements, index, random.nextInt(elements.size()));
      default -> elements.add(random.nextLong(1, elementCount + 1));
    }
  }

  /** Ranks follow each process's order, but time only approximately. */
  private void perturbRanks(List<RecordedTransaction> history) {
    for (int index : random.ints(random.nextInt(20), 1, history.size()).toArray()) {
      if (history.get(index - 1).process() != history.get(index).process()) {
        Collections.swap(history, index - 1, index);
      }
    }
  }

  private static List<Long> listAppends(List<MicroOperation> operations, long key) {
    return operations.stream()
        .filter(operation -> operation instanceof Append && operation.key() == key)
        .map(operation -> ((Append) operation).value())
        .toList();
  }

  private boolean isTriggered(Defect defect) {
    return defects.contains(defect) && drawOneIn(2);
  }

  private boolean drawOneIn(int odds) {
    return random.nextInt(odds) == 0;
  }
}
