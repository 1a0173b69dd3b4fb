package io.isoproof.workload.generator;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.ReadPattern;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.shape.LongShape;
import io.isoproof.workload.shape.ReadMethod;
import io.isoproof.workload.shape.TransactionMix;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates one stream's random transactions. Thread-safe: a process's workers share it. */
public final class TransactionGenerator {
  /** The limit for a transaction's reads. It leaves a quarter of a batch for its other events. */
  public static final int MAX_TOTAL_ELEMENT_COUNT = Batch.MAX_PAYLOAD_BYTES / 4 * 3 / Long.BYTES;

  private final KeyLayout layout;
  private final int streamId;

  /** By key space and live key, the highest generation to which this stream appended. */
  private final long[][] generations;

  /** The number of this stream's appends to that generation. */
  private final long[][] appendCounts;

  /** The highest count that this stream has used for any key. */
  private long maxAppendCount;

  public TransactionGenerator(KeyLayout layout, int streamId) {
    this.layout = layout;
    this.streamId = streamId;
    generations = new long[layout.countKeySpaces()][];
    Arrays.setAll(generations, index -> new long[layout.getKeySpace(index).countLiveKeys()]);
    appendCounts = Arrays.stream(generations).map(long[]::clone).toArray(long[][]::new);
  }

  /** Returns a read of each of {@code keys}. */
  public static List<MicroOperation> createReads(LongList keys) {
    MicroOperation[] reads = new MicroOperation[keys.size()];
    for (int index = 0; index < reads.length; index++) {
      reads[index] = new MicroOperation.Read(keys.getLong(index));
    }
    return List.of(reads);
  }

  /**
   * Returns micro-operations on keys that are live at {@code counts}.
   *
   * @param workerIndex the worker's index among its cluster's workers of this mix, which selects
   *     its group
   */
  public List<MicroOperation> generateOperations(
      RandomGenerator random, TransactionMix mix, int workerIndex, InvocationCounts counts) {
    KeySpace keySpace = layout.getKeySpace(mix.keySpaceIndex());
    long total = counts.getTotal(mix.keySpaceIndex());
    int group = keySpace.findGroup(workerIndex);
    // Workers with an outdated invocation total make a list longer than expected.
    double maxListLength =
        2 * keySpace.getMaxInvocationsPerKey() * mix.computeAppendsPerTransaction();
    int operationCount = random.nextInt(mix.minOperationCount(), mix.maxOperationCount() + 1);
    List<MicroOperation> operations = new ArrayList<>(operationCount);
    int readCount = 0;
    for (int index = 0; index < operationCount; index++) {
      boolean isRead = random.nextDouble() < mix.readFraction();
      int slot = keySpace.chooseSlot(random, group, mix.liveKeyCount(), total);
      long generation = keySpace.getGeneration(slot, total);
      if (!isRead) {
        operations.add(allocateAppend(random, mix.keySpaceIndex(), slot, generation));
      } else if (readCount > 0
          && (readCount + keySpace.getBucketSize()) * maxListLength > MAX_TOTAL_ELEMENT_COUNT) {
        break;
      } else {
        addReads(
            random, mix, keySpace.getKey(slot, generation), keySpace.getBucketSize(), operations);
        readCount += keySpace.getBucketSize();
      }
    }
    return List.copyOf(operations);
  }

  private static void addReads(
      RandomGenerator random,
      TransactionMix mix,
      long firstKey,
      int bucketSize,
      List<MicroOperation> operations) {
    ReadMethod method = mix.readMethods().get(drawIndex(random, mix.readMethods().size()));
    switch (method) {
      case SINGLE_KEY ->
          operations.add(new MicroOperation.Read(firstKey + drawIndex(random, bucketSize)));
      case EACH_KEY -> {
        for (int offset = 0; offset < bucketSize; offset++) {
          operations.add(new MicroOperation.Read(firstKey + offset));
        }
      }
      case KEY_RANGE ->
          operations.addAll(new Query(ReadPattern.KEY_RANGE, firstKey, bucketSize).getReads());
      case SECONDARY_INDEX ->
          operations.addAll(
              new Query(ReadPattern.SECONDARY_INDEX, firstKey, bucketSize).getReads());
    }
  }

  private static int drawIndex(RandomGenerator random, int count) {
    return count == 1 ? 0 : random.nextInt(count);
  }

  /**
   * Returns a read, a second read of its key after a pause of at most {@code maxPause}, and in one
   * of four cases a transaction of {@code mix}. Its appends would mostly abort the transaction.
   */
  public List<MicroOperation> generatePausingOperations(
      RandomGenerator random,
      TransactionMix mix,
      int workerIndex,
      InvocationCounts counts,
      Duration maxPause) {
    KeySpace keySpace = layout.getKeySpace(mix.keySpaceIndex());
    long total = counts.getTotal(mix.keySpaceIndex());
    int slot =
        keySpace.chooseSlot(random, keySpace.findGroup(workerIndex), mix.liveKeyCount(), total);
    long key = keySpace.getKey(slot, keySpace.getGeneration(slot, total));
    double range = (double) LongShape.MAX_PAUSE.toMillis() / LongShape.MIN_PAUSE.toMillis();
    long pauseMillis =
        (long) (LongShape.MIN_PAUSE.toMillis() * Math.pow(range, random.nextDouble()));
    List<MicroOperation> operations = new ArrayList<>();
    operations.add(new MicroOperation.Read(key));
    operations.add(
        new MicroOperation.Read(
            key, Duration.ofMillis(Math.min(pauseMillis, maxPause.toMillis()))));
    if (random.nextInt(4) == 0) {
      operations.addAll(generateOperations(random, mix, workerIndex, counts));
    }
    return List.copyOf(operations);
  }

  /**
   * Returns an append to a live key of the first key space. No other append to that key has its
   * value, in any stream.
   */
  public MicroOperation.Append generateAppend(RandomGenerator random, InvocationCounts counts) {
    KeySpace keySpace = layout.getKeySpace(0);
    int slot = keySpace.chooseSlot(random);
    return allocateAppend(random, 0, slot, keySpace.getGeneration(slot, counts.getTotal(0)));
  }

  /**
   * Returns an append of a unique value to {@code key}, which may have retired or be a marker's.
   */
  public synchronized MicroOperation.Append generateAppendTo(long key) {
    maxAppendCount++;
    int keySpaceIndex = KeyRanges.findKeySpace(key);
    if (keySpaceIndex != KeyRanges.NO_KEY_SPACE) {
      KeySpace keySpace = layout.getKeySpace(keySpaceIndex);
      int index = keySpace.findSlot(key) * keySpace.getBucketSize() + keySpace.findBucketIndex(key);
      generations[keySpaceIndex][index] =
          Math.max(generations[keySpaceIndex][index], keySpace.findGeneration(key));
      appendCounts[keySpaceIndex][index] = maxAppendCount;
    }
    return new MicroOperation.Append(key, UniqueNumbers.encodeNumber(streamId, maxAppendCount));
  }

  /** A caller with an outdated total gets the newer generation: the older counter is gone. */
  private MicroOperation.Append allocateAppend(
      RandomGenerator random, int keySpaceIndex, int slot, long minGeneration) {
    KeySpace keySpace = layout.getKeySpace(keySpaceIndex);
    int offset = drawIndex(random, keySpace.getBucketSize());
    int index = slot * keySpace.getBucketSize() + offset;
    long generation;
    long count;
    synchronized (this) {
      if (minGeneration > generations[keySpaceIndex][index]) {
        generations[keySpaceIndex][index] = minGeneration;
        appendCounts[keySpaceIndex][index] = 0;
      }
      generation = generations[keySpaceIndex][index];
      count = ++appendCounts[keySpaceIndex][index];
      maxAppendCount = Math.max(maxAppendCount, count);
    }
    return new MicroOperation.Append(
        keySpace.getKey(slot, generation) + offset, UniqueNumbers.encodeNumber(streamId, count));
  }
}
