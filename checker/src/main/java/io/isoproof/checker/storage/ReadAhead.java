package io.isoproof.checker.storage;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Reads ranges of scratch files before their use. It replaces the kernel's read-ahead, which reads
 * up to megabytes for each random access. Any thread may use an instance: a data race only repeats
 * or omits a request.
 */
public final class ReadAhead {
  private static final long WINDOW_BYTES = 128 << 10;
  private static final int WINDOW_SLOT_COUNT = 1 << 12;

  /** A window is requested at this access, so a few random accesses read only their own pages. */
  private static final int REQUEST_ACCESS_COUNT = 8;

  /** A direct-mapped table. An entry is a window's address plus its access count. */
  private final long[] windows = new long[WINDOW_SLOT_COUNT];

  private volatile boolean enabled;

  /** Until this call, no scratch file exists and requests do nothing. */
  public void enableRequests() {
    enabled = true;
  }

  /** Announces that most of {@code column} is about to be read. */
  public void requestColumn(PackedColumn column) {
    requestRange(column.address(), column.byteCount());
  }

  void requestRange(long address, long byteCount) {
    if (enabled) {
      MemoryAdvice.requestPages(address, byteCount);
    }
  }

  /** Announces a read of a small record, and requests its neighbors if those are read too. */
  public void recordAccess(long address) {
    if (!enabled) {
      return;
    }
    long window = address & -WINDOW_BYTES;
    int slot = (int) HashCommon.mix(window) & (WINDOW_SLOT_COUNT - 1);
    long entry = windows[slot];
    long accessCount = (entry & -WINDOW_BYTES) == window ? entry - window : 0;
    if (accessCount < REQUEST_ACCESS_COUNT) {
      windows[slot] = window + accessCount + 1;
      if (accessCount + 1 == REQUEST_ACCESS_COUNT) {
        MemoryAdvice.requestPages(window, WINDOW_BYTES);
      }
    }
  }
}
