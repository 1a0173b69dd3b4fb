package io.isoproof.checker;

import io.isoproof.history.MicroOperation;
import io.isoproof.history.MicroOperation.Append;
import io.isoproof.history.MicroOperation.Read;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import io.isoproof.history.run.StreamedHistory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * One random run on two clusters, recorded twice: with the sweep's lists, and with digests where
 * they match. Each recording has a live check. A seed chooses which defects the database has.
 */
final class RandomSweepRun implements AutoCloseable {
  private static final int SWEEP_STREAM = 0;

  /** The stream whose last batches reach the checker only after it has computed the digests. */
  private static final int LATE_STREAM = 2;

  private static final int KEYS_PER_RANGE = 3;
  private static final List<Long> RANGES =
      List.of(0L, 1_024L, KeyRanges.KEYS_PER_CLUSTER, KeyRanges.KEYS_PER_CLUSTER + (1 << 21));
  private static final List<Long> KEYS =
      RANGES.stream()
          .flatMap(first -> LongStream.range(first, first + KEYS_PER_RANGE).boxed())
          .toList();

  /** A recording, and the live check of the batches that have been delivered. */
  static final class Variant {
    final BatchRecording recording = new BatchRecording();
    final StreamedHistory history;
    final LiveCheck check;
    private final Random random;
    private final List<Batch> delivered = new ArrayList<>();

    Variant(long seed, CheckOptions options, Path scratchDirectory) {
      random = new Random(seed);
      history = new StreamedHistory(scratchDirectory);
      check = new LiveCheck(history, options, RandomlyTunedChecker.createTuning(seed));
    }

    private void deliverBatches(long lateStreamLength) {
      Map<Integer, Long> lengths = BatchRecording.countBatches(delivered);
      List<Batch> added =
          recording.getBatches().stream()
              .filter(batch -> batch.sequence() >= lengths.getOrDefault(batch.stream(), 0L))
              .filter(batch -> batch.stream() != LATE_STREAM || batch.sequence() < lateStreamLength)
              .toList();
      delivered.addAll(added);
      BatchRecording.addBatches(history, added, random);
      check.analyzeNewBlocks();
    }
  }

  final Variant withLists;
  final Variant withDigests;
  int digestCount;

  /** The number of digests that match although a key of theirs has a longer list by now. */
  int staleDigestCount;

  private final Random random;
  private final double anomalyRate;
  private final double sweepDefectRate;
  private final Map<Long, List<Long>> lists = new HashMap<>();
  private long lastValue;

  RandomSweepRun(long seed, CheckOptions options, Path scratchDirectory) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    anomalyRate = random.nextInt(3) == 0 ? 0.03 : 0;
    sweepDefectRate = random.nextBoolean() ? 0.05 : 0;
    withLists = new Variant(seed, options, scratchDirectory);
    withDigests = new Variant(seed, options, scratchDirectory);
    KEYS.forEach(key -> lists.put(key, new ArrayList<>()));
  }

  /** Runs a workload and a sweep, whose digests are computed without the late stream's end. */
  void runSweep() {
    runWorkload(random.nextInt(25), random.nextBoolean() ? -1 : 1);
    KEYS.stream()
        .filter(_ -> random.nextInt(8) > 0)
        .forEach(key -> addTransaction(1, SweepKind.NONE, Outcome.OK, List.of(readKey(key))));
    Map<Long, List<Long>> laggingLists = new HashMap<>();
    lists.forEach((key, list) -> laggingLists.put(key, List.copyOf(list)));
    long lateStreamLength =
        BatchRecording.countBatches(withLists.recording.getBatches()).getOrDefault(LATE_STREAM, 0L)
            + random.nextInt(-2, 2);
    runWorkload(random.nextInt(4), LATE_STREAM);
    withLists.deliverBatches(lateStreamLength);
    withDigests.deliverBatches(lateStreamLength);
    Map<Integer, Long> batchCounts = withDigests.history.getWorkerBatchCounts();
    List<Long> recentKeys = KEYS.stream().filter(_ -> random.nextInt(8) == 0).toList();
    List<ListDigest> digests =
        withDigests
            .check
            .computeDigests(recentKeys.stream().mapToLong(Long::longValue))
            .orElseThrow();
    for (long range : RANGES) {
      ListDigest digest =
          digests.stream().filter(found -> found.firstKey() == range).findAny().orElse(null);
      int readCount = random.nextDouble() < sweepDefectRate ? 0 : 1 + random.nextInt(5) / 4;
      for (; readCount > 0; readCount--) {
        readRange(range, random.nextInt(3) == 0 ? laggingLists : lists, batchCounts, digest);
      }
    }
  }

  /** Adds late transactions, rereads and confirmations, and delivers every batch. */
  void runLaterTransactions() {
    runWorkload(random.nextInt(3) * random.nextInt(2), LATE_STREAM);
    for (long key : KEYS) {
      if (random.nextInt(10) == 0) {
        addTransaction(SWEEP_STREAM, SweepKind.PINNED, Outcome.OK, List.of(sweepKey(key, lists)));
      }
      if (random.nextInt(20) == 0) {
        if (sweepDefectRate > 0 && !lists.get(key).isEmpty()) {
          lists.get(key).removeLast();
        }
        addTransaction(
            SWEEP_STREAM, SweepKind.CONCLUSIVE, Outcome.OK, List.of(appendTo(key), readKey(key)));
      }
    }
    withLists.deliverBatches(Long.MAX_VALUE);
    withDigests.deliverBatches(Long.MAX_VALUE);
  }

  @Override
  public void close() {
    for (Variant variant : List.of(withLists, withDigests)) {
      variant.check.close();
      variant.history.close();
    }
  }

  /** Does what a worker does with a range. */
  private void readRange(
      long range, Map<Long, List<Long>> node, Map<Integer, Long> batchCounts, ListDigest digest) {
    List<MicroOperation> included = new ArrayList<>();
    List<MicroOperation> excluded = new ArrayList<>();
    ListSum sum = new ListSum();
    boolean isStale = false;
    for (long key = range; key < range + KEYS_PER_RANGE; key++) {
      Read read = sweepKey(key, node);
      if (digest != null && digest.includesKey(key)) {
        included.add(read);
        sum.addList(key, read.values().stream().mapToLong(Long::longValue).toArray());
        isStale |= !read.values().equals(lists.get(key));
      } else if (random.nextDouble() >= sweepDefectRate) {
        excluded.add(read);
      }
    }
    if (!included.isEmpty() && sum.matchesDigest(digest)) {
      digestCount++;
      staleDigestCount += isStale ? 1 : 0;
      withLists.recording.addTransaction(SWEEP_STREAM, SweepKind.PINNED, Outcome.OK, included);
      withDigests.recording.addDigest(SWEEP_STREAM, batchCounts, digest);
    } else if (!included.isEmpty()) {
      addTransaction(SWEEP_STREAM, SweepKind.PINNED, Outcome.OK, included);
    }
    if (!excluded.isEmpty()) {
      addTransaction(SWEEP_STREAM, SweepKind.PINNED, Outcome.OK, excluded);
    }
  }

  /** Runs transactions on {@code stream}, or on random streams if it is negative. */
  private void runWorkload(int transactionCount, int stream) {
    for (int index = 0; index < transactionCount; index++) {
      int choice = random.nextInt(20);
      Outcome outcome =
          choice < 14
              ? Outcome.OK
              : choice < 16 ? Outcome.FAIL : choice < 19 ? Outcome.INDETERMINATE : null;
      Map<Long, List<Long>> snapshot = new HashMap<>();
      List<MicroOperation> operations = new ArrayList<>();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        long key = KEYS.get(random.nextInt(KEYS.size()));
        snapshot.putIfAbsent(key, new ArrayList<>(lists.get(key)));
        operations.add(random.nextInt(3) == 0 ? readKey(key) : appendTo(key));
        if (operations.getLast() instanceof Append && random.nextInt(3) == 0) {
          operations.add(readKey(key));
        }
      }
      addTransaction(
          stream < 0 ? random.nextInt(1, 3) : stream, SweepKind.NONE, outcome, operations);
      if (outcome != Outcome.OK && random.nextDouble() < 10 * anomalyRate) {
        long key = operations.getFirst().key();
        addTransaction(1, SweepKind.NONE, Outcome.OK, List.of(readKey(key)));
      }
      boolean isRolledBack =
          outcome == Outcome.FAIL || (outcome != Outcome.OK && random.nextBoolean());
      if (isRolledBack != random.nextDouble() < anomalyRate) {
        lists.putAll(snapshot);
      }
    }
  }

  private Append appendTo(long key) {
    lists.get(key).add(++lastValue);
    return new Append(key, lastValue);
  }

  private Read readKey(long key) {
    return new Read(key, corruptList(lists.get(key), anomalyRate));
  }

  private Read sweepKey(long key, Map<Long, List<Long>> node) {
    return new Read(key, corruptList(node.get(key), sweepDefectRate));
  }

  private List<Long> corruptList(List<Long> list, double rate) {
    List<Long> values = new ArrayList<>(list);
    if (random.nextDouble() < rate) {
      switch (values.isEmpty() ? 0 : random.nextInt(6)) {
        case 0 -> values.add(-1L);
        case 1 -> values.add(values.getFirst());
        case 2 -> Collections.swap(values, 0, values.size() - 1);
        case 3 -> values.removeFirst();
        default -> values.removeLast();
      }
    }
    return values;
  }

  private void addTransaction(
      int stream, SweepKind kind, Outcome outcome, List<MicroOperation> operations) {
    withLists.recording.addTransaction(stream, kind, outcome, operations);
    withDigests.recording.addTransaction(stream, kind, outcome, operations);
  }
}
