package io.isoproof.history.jepsen;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How to read a Jepsen history.
 *
 * @param format null to recognize the format from the first operation
 * @param clockSkew null to take line order as real-time order; otherwise {@code :time} gives that
 *     order, between operations that are more than this bound apart
 * @param scratchDirectory where the parsed history is kept while it is open
 * @param maxMappedBytes how much of the table of values that are not integers may be resident
 */
public record JepsenOptions(
    @Nullable JepsenFormat format,
    @Nullable Duration clockSkew,
    int threadCount,
    Path scratchDirectory,
    long maxMappedBytes) {
  private static final int MAPPED_FRACTION_DIVISOR = 5;

  /** The most heap that a thread needs for a chunk. Typical input needs an eighth of this. */
  private static final long MAX_BYTES_PER_THREAD = 48L * JepsenHistory.CHUNK_BYTES;

  public JepsenOptions {
    if (clockSkew != null && clockSkew.isNegative()) {
      throw new IllegalArgumentException("clockSkew must not be negative, but is " + clockSkew);
    }
    if (threadCount <= 0) {
      throw new IllegalArgumentException("threadCount must be positive, but is " + threadCount);
    }
  }

  /** Creates options without a memory limit. */
  public JepsenOptions(
      @Nullable JepsenFormat format,
      @Nullable Duration clockSkew,
      int threadCount,
      Path scratchDirectory) {
    this(format, clockSkew, threadCount, scratchDirectory, Long.MAX_VALUE);
  }

  /** Creates options that use every processor and the temporary directory. */
  public JepsenOptions(@Nullable JepsenFormat format, @Nullable Duration clockSkew) {
    this(
        format,
        clockSkew,
        Runtime.getRuntime().availableProcessors(),
        Path.of(System.getProperty("java.io.tmpdir")));
  }

  /** Returns these options with as many threads as fit in {@code byteCount}, and at least one. */
  public JepsenOptions limitThreads(long byteCount) {
    int limitedCount = Math.clamp(byteCount / MAX_BYTES_PER_THREAD, 1, threadCount);
    return new JepsenOptions(format, clockSkew, limitedCount, scratchDirectory, maxMappedBytes);
  }

  /** Returns these options for a process whose resident set is limited to {@code byteCount}. */
  public JepsenOptions limitMemory(long byteCount) {
    return new JepsenOptions(
            format, clockSkew, threadCount, scratchDirectory, byteCount / MAPPED_FRACTION_DIVISOR)
        .limitThreads(byteCount);
  }
}
