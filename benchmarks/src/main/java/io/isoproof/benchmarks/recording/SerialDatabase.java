package io.isoproof.benchmarks.recording;

import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Request;
import io.isoproof.workload.shape.KeyDistribution;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Draws transactions with the shape of the standard workload and executes them serially on keys in
 * memory. None aborts, so all reads have results and the volume exceeds that of a real run.
 * Confined to one thread.
 */
final class SerialDatabase {
  private static final int APPENDS_PER_KEY = 32;
  private static final int MAX_OPERATION_COUNT = 4;

  /** Values look as if this many processes appended to each key. */
  private static final int APPENDER_COUNT = 8;

  private final SplittableRandom random;
  private final int keyStride;
  private final double[] cumulativeWeights;
  private final long[] keys;
  private final long[][] lists;
  private final int[] lengths;

  /** Uses only keys that are congruent to {@code stream} modulo {@code streamCount}. */
  SerialDatabase(int stream, int streamCount, int liveKeyCount) {
    random = new SplittableRandom(stream);
    keyStride = liveKeyCount * streamCount;
    cumulativeWeights = new double[liveKeyCount];
    Arrays.setAll(
        cumulativeWeights,
        slot -> KeyDistribution.ZIPF.computeWeight(slot, KeyDistribution.ZIPF.getDefaultSkew()));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    keys = LongStream.range(0, liveKeyCount).map(slot -> slot * streamCount + stream).toArray();
    lists = new long[liveKeyCount][APPENDS_PER_KEY];
    lengths = new int[liveKeyCount];
  }

  /** Fills {@code request} with the next transaction and its results, and returns its hash. */
  long executeTransaction(Request request) {
    request.reset(SweepKind.NONE);
    long hash = TransactionBlock.OK;
    int operationCount = 1 + random.nextInt(MAX_OPERATION_COUNT);
    for (int index = 0; index < operationCount; index++) {
      int slot = drawSlot();
      hash = WorkerDigests.extendHash(hash, keys[slot]);
      long operationHash =
          random.nextBoolean() ? ~appendValue(slot, request) : readList(slot, index, request);
      hash = WorkerDigests.extendHash(hash, operationHash);
    }
    return hash;
  }

  private int drawSlot() {
    double weight = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index < 0 ? ~index : index;
  }

  /** Returns the value. */
  private long appendValue(int slot, Request request) {
    long value = (long) lengths[slot] * APPENDER_COUNT + random.nextInt(APPENDER_COUNT);
    request.addAppend(keys[slot], value);
    lists[slot][lengths[slot]++] = value;
    if (lengths[slot] == APPENDS_PER_KEY) {
      keys[slot] += keyStride;
      lengths[slot] = 0;
    }
    return value;
  }

  /** Returns the hash of the list. */
  private long readList(int slot, int operationIndex, Request request) {
    request.addRead(keys[slot]);
    request.setResult(operationIndex, lists[slot], 0, lengths[slot]);
    return WorkerDigests.hashList(lists[slot], 0, lengths[slot]);
  }
}
