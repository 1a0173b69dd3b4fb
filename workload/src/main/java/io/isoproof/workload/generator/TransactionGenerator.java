package io.isoproof.workload.generator;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.batch.Batch;
import io.isoproof.workload.WorkloadOptions;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates one stream's random transactions. Thread-safe: a process's workers share it. */
public final class TransactionGenerator {
  /** The limit for a transaction's reads. It leaves a quarter of a batch for its other events. */
  public static final int MAX_TOTAL_ELEMENT_COUNT = Batch.MAX_PAYLOAD_BYTES / 4 * 3 / Long.BYTES;

  private final WorkloadOptions options;
  private final KeySpace keySpace;
  private final int streamId;
  private final int maxReadCount;

  /** The highest generation of each slot to which this stream appended. */
  private final long[] generations;

  /** The number of this stream's appends to that generation. */
  private final long[] appendCounts;

  /** The highest count that this stream has used for any key. */
  private long maxAppendCount;

  public TransactionGenerator(WorkloadOptions options, KeySpace keySpace, int streamId) {
    this.options = options;
    this.keySpace = keySpace;
    this.streamId = streamId;
    // Workers with an outdated invocation total make a list longer than expected.
    maxReadCount =
        (int) Math.max(1, MAX_TOTAL_ELEMENT_COUNT / (2 * keySpace.getMaxExpectedLength()));
    generations = new long[keySpace.getSlotCount()];
    appendCounts = new long[keySpace.getSlotCount()];
  }

  /** Returns a read of each of {@code keys}. */
  public static List<MicroOperation> createReads(LongList keys) {
    return keys.longStream().<MicroOperation>mapToObj(MicroOperation.Read::new).toList();
  }

  /** Returns micro-operations on the keys that are live at {@code invocationTotal}. */
  public List<MicroOperation> generateOperations(RandomGenerator random, long invocationTotal) {
    MicroOperation[] operations =
        new MicroOperation
            [random.nextInt(options.minOperationCount(), options.maxOperationCount() + 1)];
    int readCount = 0;
    for (int index = 0; index < operations.length; index++) {
      operations[index] =
          random.nextDouble() < options.readFraction()
              ? generateRead(random, invocationTotal)
              : generateAppend(random, invocationTotal);
      if (operations[index] instanceof MicroOperation.Read && ++readCount > maxReadCount) {
        return List.of(Arrays.copyOf(operations, index));
      }
    }
    return List.of(operations);
  }

  /** Returns an append of a value that no other append to its key has, in any stream. */
  public MicroOperation.Append generateAppend(RandomGenerator random, long invocationTotal) {
    int slot = keySpace.chooseSlot(random);
    return allocateAppend(slot, keySpace.getGeneration(slot, invocationTotal));
  }

  /**
   * Returns an append of a unique value to {@code key}, which may have retired or be a marker's.
   */
  public synchronized MicroOperation.Append generateAppendTo(long key) {
    maxAppendCount++;
    if (!KeySpace.isMarkerKey(key)) {
      int slot = keySpace.findSlot(key);
      generations[slot] = Math.max(generations[slot], keySpace.findGeneration(key));
      appendCounts[slot] = maxAppendCount;
    }
    return new MicroOperation.Append(key, UniqueNumbers.encodeNumber(streamId, maxAppendCount));
  }

  private MicroOperation generateRead(RandomGenerator random, long invocationTotal) {
    int slot = keySpace.chooseSlot(random);
    return new MicroOperation.Read(
        keySpace.getKey(slot, keySpace.getGeneration(slot, invocationTotal)));
  }

  /** A caller with an outdated total gets the newer generation: the older counter is gone. */
  private synchronized MicroOperation.Append allocateAppend(int slot, long generation) {
    if (generation > generations[slot]) {
      generations[slot] = generation;
      appendCounts[slot] = 0;
    }
    maxAppendCount = Math.max(maxAppendCount, appendCounts[slot] + 1);
    return new MicroOperation.Append(
        keySpace.getKey(slot, generations[slot]),
        UniqueNumbers.encodeNumber(streamId, ++appendCounts[slot]));
  }
}
