package io.isoproof.checker.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands out off-heap extents: from native memory up to a limit, and from mapped scratch files after
 * that. Addresses stay valid until {@link #close}. Any thread may use an instance.
 */
public final class MemoryPool implements AutoCloseable {
  static final long MIN_REUSED_BYTES = 2048;

  private final long residentLimitBytes;
  private final Path scratchDirectory;
  private final Consumer<MemorySegment> mappingListener;
  private final Arena arena = Arena.ofShared();
  private final AtomicLong requestedBytes = new AtomicLong();

  private final Queue<ScratchFile> files = new ConcurrentLinkedQueue<>();

  /** Files with free space that no thread is extending. Writes to one file would serialize. */
  private final Deque<ScratchFile> idleFiles = new ConcurrentLinkedDeque<>();

  private final NavigableSet<Extent> freeExtents =
      new TreeSet<>(Comparator.comparingLong(Extent::byteCount).thenComparingLong(Extent::address));

  private final NavigableMap<Long, Extent> freeExtentsByAddress = new TreeMap<>();

  public MemoryPool(long residentLimitBytes, Path scratchDirectory) {
    this(residentLimitBytes, scratchDirectory, _ -> {});
  }

  /** Creates a pool that passes the mapping of each new scratch file to {@code mappingListener}. */
  public MemoryPool(
      long residentLimitBytes, Path scratchDirectory, Consumer<MemorySegment> mappingListener) {
    this.mappingListener = mappingListener;
    this.residentLimitBytes = residentLimitBytes;
    this.scratchDirectory = scratchDirectory;
  }

  /** Returns a released extent of at least {@code minBytes}, or a new one of {@code newBytes}. */
  Extent allocateExtent(long minBytes, long newBytes) {
    Extent reused = pollFreeExtent(minBytes);
    if (reused != null) {
      return reused;
    }
    long address =
        requestedBytes.addAndGet(newBytes) <= residentLimitBytes
            ? arena.allocate(newBytes, Long.BYTES).address()
            : allocateInFile(newBytes);
    return new Extent(address, newBytes);
  }

  /** Makes a range available for reuse. */
  public void releaseRange(long address, long byteCount) {
    if (byteCount >= MIN_REUSED_BYTES) {
      addFreeExtent(address, address + byteCount);
    }
  }

  @Override
  public void close() {
    arena.close();
    files.forEach(ScratchFile::close);
  }

  private synchronized @Nullable Extent pollFreeExtent(long minBytes) {
    Extent extent = freeExtents.ceiling(new Extent(0, minBytes));
    if (extent != null) {
      removeFreeExtent(extent);
    }
    return extent;
  }

  /**
   * Merges neighbors, because a rebuilt column is a little larger than the one that it replaces.
   */
  private synchronized void addFreeExtent(long start, long end) {
    Map.Entry<Long, Extent> before = freeExtentsByAddress.lowerEntry(start);
    if (before != null && before.getKey() + before.getValue().byteCount() == start) {
      start = before.getKey();
      removeFreeExtent(before.getValue());
    }
    Extent after = freeExtentsByAddress.get(end);
    if (after != null) {
      end += after.byteCount();
      removeFreeExtent(after);
    }
    Extent merged = new Extent(start, end - start);
    freeExtents.add(merged);
    freeExtentsByAddress.put(start, merged);
  }

  private void removeFreeExtent(Extent extent) {
    freeExtents.remove(extent);
    freeExtentsByAddress.remove(extent.address());
  }

  private long allocateInFile(long byteCount) {
    try {
      ScratchFile file = idleFiles.pollFirst();
      if (file == null || file.getFreeBytes() < byteCount) {
        if (file != null) {
          file.close();
        }
        file = new ScratchFile(scratchDirectory, byteCount, arena);
        files.add(file);
        mappingListener.accept(file.getMapping());
      }
      long address = file.allocateBytes(byteCount);
      idleFiles.addFirst(file);
      return address;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot write a scratch file in "
              + scratchDirectory
              + " (free space there, choose another directory or raise the memory limit)",
          e);
    }
  }
}
