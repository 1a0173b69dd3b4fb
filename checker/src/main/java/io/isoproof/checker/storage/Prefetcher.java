package io.isoproof.checker.storage;

import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Loads memory into the processor's cache before its use. Independent loads in a short loop wait
 * for memory together, and the code that needs the data would wait for each one in turn. Java has
 * no prefetch instruction, so the values go into a field, which keeps the compiler from removing
 * the loads. One thread owns an instance.
 */
public final class Prefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  @SuppressWarnings("UnusedVariable")
  private long checksum;

  private long[] buffer = LongArrays.EMPTY_ARRAY;

  /** Returns an array of at least {@code minLength} for the caller's list of what to prefetch. */
  public long[] getBuffer(int minLength) {
    buffer = LongArrays.grow(buffer, minLength, 0);
    return buffer;
  }

  /** Takes the sum of values that the caller loaded only to prefetch them. */
  public void consumeSum(long sum) {
    checksum += sum;
  }

  public void prefetchColumn(PackedColumn column) {
    long sum = 0;
    for (long offset = 0; offset < column.byteCount(); offset += CACHE_LINE_BYTES) {
      sum += NativeMemory.getLong(column.address() + offset);
    }
    consumeSum(sum);
  }

  public void prefetchRange(long[] values, int from, int to) {
    long sum = 0;
    for (int index = from; index < to; index += CACHE_LINE_BYTES / Long.BYTES) {
      sum += values[index];
    }
    consumeSum(sum);
  }

  public void prefetchRange(int[] values, int from, int to) {
    long sum = 0;
    for (int index = from; index < to; index += CACHE_LINE_BYTES / Integer.BYTES) {
      sum += values[index];
    }
    consumeSum(sum);
  }
}
