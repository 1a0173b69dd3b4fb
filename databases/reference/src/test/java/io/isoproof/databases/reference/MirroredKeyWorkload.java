package io.isoproof.databases.reference;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Appends each value to a pair of indexed keys, and checks isolation and durability from what the
 * clients saw, independently of the checker. Thread-safe.
 */
final class MirroredKeyWorkload {
  enum Violation {
    PARTIAL_TRANSACTION,
    STALE_READ,
    CHANGED_ELEMENT,
    FAILED_APPEND_PRESENT,
    DUPLICATE_ELEMENT,
    INDEX_MISMATCH
  }

  /** The claim that {@code value} is committed at {@code index} of the lists of {@code pair}. */
  private record Element(int pair, int index, long value) {}

  private static final int LIVE_PAIR_COUNT = 16;
  private static final int VALUES_PER_GENERATION = 1_000;

  private final AtomicLong lastValue = new AtomicLong();
  private final AtomicLong commitCount = new AtomicLong();
  private final Map<Integer, Integer> acknowledgedLengths = new ConcurrentHashMap<>();
  private final Set<Element> observedElements = ConcurrentHashMap.newKeySet();
  private final Set<Long> failedValues = ConcurrentHashMap.newKeySet();
  private final Set<Violation> violations = ConcurrentHashMap.newKeySet();

  void runTransaction(Client client) throws Exception {
    long value = lastValue.incrementAndGet();
    int pair =
        (int) (value / VALUES_PER_GENERATION) * LIVE_PAIR_COUNT
            + ThreadLocalRandom.current().nextInt(LIVE_PAIR_COUNT);
    boolean appends = value % 2 == 0;
    var firstRead = new MicroOperation.Read(IndexTable.FIRST_KEY + 2L * pair);
    var secondRead = new MicroOperation.Read(firstRead.key() + 1);
    List<MicroOperation> operations = new ArrayList<>(List.of(firstRead, secondRead));
    if (appends) {
      Collections.addAll(
          operations,
          new MicroOperation.Append(firstRead.key(), value),
          new MicroOperation.Append(secondRead.key(), value));
    }
    int minimumLength = acknowledgedLengths.getOrDefault(pair, 0);
    ErrorOutcome error = Workers.runTransaction(client, operations);
    if (error == ErrorOutcome.FAILED) {
      failedValues.add(value);
    }
    if (error != null) {
      return;
    }
    long[] list = firstRead.getResult();
    checkInvariant(Arrays.equals(list, secondRead.getResult()), Violation.PARTIAL_TRANSACTION);
    checkInvariant(list.length >= minimumLength, Violation.STALE_READ);
    for (int index = 0; index < list.length; index++) {
      observedElements.add(new Element(pair, index, list[index]));
    }
    if (appends) {
      observedElements.add(new Element(pair, list.length, value));
    }
    acknowledgedLengths.merge(pair, list.length + (appends ? 1 : 0), Math::max);
    commitCount.incrementAndGet();
  }

  void awaitCommits(int count) throws Exception {
    long targetCount = commitCount.get() + count;
    LocalCluster.waitUntil(() -> commitCount.get() >= targetCount);
  }

  /**
   * Reads every key, and returns the violations of the whole history. Call it after the workers
   * have stopped.
   */
  Set<Violation> findViolations(LocalCluster cluster) throws Exception {
    long keyCount = 2 * (lastValue.get() / VALUES_PER_GENERATION + 1) * LIVE_PAIR_COUNT;
    List<MicroOperation.Read> reads =
        LongStream.range(0, keyCount)
            .mapToObj(offset -> new MicroOperation.Read(IndexTable.FIRST_KEY + offset))
            .toList();
    List<MicroOperation.Read> indexReads =
        reads.stream()
            .filter(read -> read.key() % IndexTable.BUCKET_SIZE == 0)
            .map(read -> new Query(ReadPattern.SECONDARY_INDEX, read.key(), IndexTable.BUCKET_SIZE))
            .flatMap(query -> query.getReads().stream())
            .toList();
    try (Client client =
        cluster.getDatabase().openClient(cluster.getNodes().getFirst(), Duration.ofSeconds(10))) {
      for (List<MicroOperation.Read> transactionReads : List.of(reads, indexReads)) {
        // The append to an unused key exempts this transaction from the bugs of read-only ones.
        List<MicroOperation> operations = new ArrayList<>(transactionReads);
        operations.add(new MicroOperation.Append(-1, 0));
        LocalCluster.waitUntil(() -> Workers.runTransaction(client, operations) == null);
      }
    }
    for (int offset = 0; offset < keyCount; offset++) {
      long[] list = reads.get(offset).getResult();
      checkInvariant(
          Arrays.equals(list, indexReads.get(offset).getResult()), Violation.INDEX_MISMATCH);
      checkInvariant(
          Arrays.equals(list, reads.get(offset ^ 1).getResult()), Violation.PARTIAL_TRANSACTION);
      checkInvariant(
          Arrays.stream(list).noneMatch(failedValues::contains), Violation.FAILED_APPEND_PRESENT);
      checkInvariant(
          Arrays.stream(list).distinct().count() == list.length, Violation.DUPLICATE_ELEMENT);
    }
    for (Element element : observedElements) {
      long[] list = reads.get(2 * element.pair()).getResult();
      checkInvariant(
          element.index() < list.length && list[element.index()] == element.value(),
          Violation.CHANGED_ELEMENT);
    }
    return violations;
  }

  private void checkInvariant(boolean holds, Violation violation) {
    if (!holds) {
      violations.add(violation);
    }
  }
}
