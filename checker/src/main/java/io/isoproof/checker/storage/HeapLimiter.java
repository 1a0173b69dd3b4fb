package io.isoproof.checker.storage;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;

/**
 * Requests a garbage collection when the old generation passes a limit. The JVM does not know the
 * checker's memory limit, and would keep garbage until its heap is full. One thread owns an
 * instance.
 */
public final class HeapLimiter {
  private static final long MIN_LIMIT_BYTES = 384L << 20;

  private long limitBytes;
  private long liveBytes;

  public HeapLimiter(long limitBytes) {
    this.limitBytes = Math.max(limitBytes, MIN_LIMIT_BYTES);
  }

  /** Leaves all further collections to the JVM. */
  public void removeLimit() {
    limitBytes = Long.MAX_VALUE;
  }

  public void enforceLimit() {
    long thresholdBytes = Math.max(limitBytes, liveBytes * 3 / 2);
    Runtime runtime = Runtime.getRuntime();
    if (runtime.totalMemory() - runtime.freeMemory() > thresholdBytes
        && measureOldGeneration() > thresholdBytes) {
      System.gc();
      liveBytes = measureOldGeneration();
    }
  }

  /** Of the heap's pools, only the old generation supports a usage threshold. */
  private static long measureOldGeneration() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .filter(MemoryPoolMXBean::isUsageThresholdSupported)
        .mapToLong(pool -> pool.getUsage().getUsed())
        .sum();
  }
}
