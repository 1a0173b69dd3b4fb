package io.isoproof.checker;

import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.ReadAhead;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.storage.MappedPageLimiter;
import io.isoproof.history.storage.MappedPageLimiter.Retention;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Divides a memory limit among the Java heap, the JVM itself, off-heap state and the mapped pages
 * of scratch files.
 *
 * @param maxHeapBytes the JVM's own heap limit. If it exceeds the heap's share, nothing can bound
 *     the process, so the JVM and the mapped pages are not deducted from the off-heap state
 */
record MemoryBudget(long limitBytes, long maxHeapBytes) {
  /** A third of this holds a thread's buffers for the largest blocks and pages. */
  private static final long HEAP_BYTES_PER_THREAD = 128L << 20;

  /** A larger heap cannot have compressed references. */
  private static final long MAX_HEAP_BYTES = 30L << 30;

  private static final int INFERENCE_HEAP_PERCENT = 30;

  /** Classes, compiled code and the compilers' arenas. */
  private static final long JVM_FIXED_BYTES = 176L << 20;

  /** The garbage collector's tables, and each thread's stack and malloc arena. */
  private static final int JVM_PERCENT_OF_HEAP = 10;

  private static final long MAX_MAPPED_BYTES = 512L << 20;

  /** Summaries get most of this much state before the rest is split evenly. */
  private static final long SUMMARY_PRIORITY_BYTES = 512L << 20;

  /** The key index gets most of this much of their share. It suffices for 14 million keys. */
  private static final long INDEX_PRIORITY_BYTES = 384L << 20;

  /** A night needs about 10 MiB for each 100,000 indeterminate transactions. */
  private static final long MAX_WORK_LIST_BYTES = 128L << 20;

  private static final int WORK_LIST_DIVISOR = 20;

  /** In the standard workload. */
  private static final int INDEX_BYTES_PER_TRANSACTION = 1;

  int limitThreadCount(int threadCount) {
    return Math.clamp(getHeapBytes() / HEAP_BYTES_PER_THREAD, 1, threadCount);
  }

  /** Returns the heap for decoded blocks and queued edges. */
  long getInferenceHeapBytes() {
    return getHeapBytes() / 100 * INFERENCE_HEAP_PERCENT;
  }

  /**
   * Returns the heap for active keys, which includes the buffers of threads that are not used.
   * Where the limit is only a budget, it includes some of the JVM's further heap, which only a
   * million live keys need.
   */
  long getActiveKeyBytes(int threadCount) {
    return getInferenceHeapBytes() / 2
        + Math.max(0, getHeapBytes() - threadCount * HEAP_BYTES_PER_THREAD) / 4
        + Math.clamp((maxHeapBytes - getHeapBytes()) / 4, 0, getHeapBytes() / 2);
  }

  /** {@code transactionCount} is what the history is known to have so far. */
  Storage createStorage(Path scratchDirectory, long transactionCount) {
    boolean isHardLimit = maxHeapBytes <= getHeapBytes();
    long jvmBytes = JVM_FIXED_BYTES + getHeapBytes() / 100 * JVM_PERCENT_OF_HEAP;
    long offHeapBytes = Math.max(0, limitBytes - getHeapBytes() - (isHardLimit ? jvmBytes : 0));
    long mappedBytes = Math.min(offHeapBytes / 3, MAX_MAPPED_BYTES);
    long stateBytes = offHeapBytes - (isHardLimit ? mappedBytes : 0);
    long workListBytes = Math.min(stateBytes / WORK_LIST_DIVISOR, MAX_WORK_LIST_BYTES);
    stateBytes -= workListBytes;
    long bulkBytes = Math.max(stateBytes / 5, (stateBytes - SUMMARY_PRIORITY_BYTES) / 2);
    long keyBytes = stateBytes - bulkBytes;
    long indexBytes = Math.max(keyBytes / 2, Math.min(keyBytes * 3 / 4, INDEX_PRIORITY_BYTES));
    long summaryBytes = keyBytes - indexBytes;
    long expectedIndexBytes = transactionCount * INDEX_BYTES_PER_TRANSACTION;
    if (expectedIndexBytes > indexBytes) {
      // Nearly all other state spills then anyway, and only the index has no locality.
      indexBytes = Math.min(expectedIndexBytes, stateBytes);
      summaryBytes = stateBytes - indexBytes;
      bulkBytes = 0;
    }
    MappedPageLimiter limiter = new MappedPageLimiter(mappedBytes);
    Retention summaryRetention = isHardLimit ? Retention.UNLOAD_LAST : Retention.KEEP;
    ReadAhead readAhead = new ReadAhead();
    Function<Retention, Consumer<MemorySegment>> listeners =
        retention ->
            mapping -> {
              limiter.addMapping(mapping, retention);
              readAhead.enableRequests();
            };
    return new Storage(
        new MemoryPool(indexBytes, scratchDirectory, listeners.apply(summaryRetention)),
        new MemoryPool(summaryBytes, scratchDirectory, listeners.apply(summaryRetention)),
        new MemoryPool(workListBytes, scratchDirectory, listeners.apply(summaryRetention)),
        new MemoryPool(bulkBytes, scratchDirectory, listeners.apply(Retention.UNLOAD_FIRST)),
        limiter,
        readAhead);
  }

  /** bin/memory-options.sh limits the heap to the same size. */
  private long getHeapBytes() {
    return Math.min(Math.min(limitBytes / 2, (3L << 30) + limitBytes / 8), MAX_HEAP_BYTES);
  }
}
