package io.isoproof.checker.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A mapped sparse file that the operating system removes when the mapping ends. One thread at a
 * time allocates from it.
 */
final class ScratchFile implements AutoCloseable {
  private static final long DEFAULT_BYTES = 128L << 20;

  /**
   * A write can create one page-cache folio of its size, all of which a single access then maps.
   */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(128 << 10);

  private final FileChannel channel;
  private final MemorySegment mapping;
  private long usedBytes;

  ScratchFile(Path directory, long minBytes, Arena arena) throws IOException {
    Files.createDirectories(directory);
    channel =
        FileChannel.open(
            Files.createTempFile(directory, "isoproof-", ".scratch"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    mapping =
        channel.map(FileChannel.MapMode.READ_WRITE, 0, Math.max(minBytes, DEFAULT_BYTES), arena);
    MemoryAdvice.disableReadAhead(mapping.address(), mapping.byteSize());
  }

  long getFreeBytes() {
    return mapping.byteSize() - usedBytes;
  }

  /**
   * Returns the address of a new range. Writing the range first reserves its disk blocks, so a full
   * disk is an exception here and not a signal at a later store.
   */
  long allocateBytes(long byteCount) throws IOException {
    long address = mapping.address() + usedBytes;
    long end = usedBytes + byteCount;
    while (usedBytes < end) {
      int length = (int) Math.min(ZEROS.capacity(), end - usedBytes);
      usedBytes += channel.write(ZEROS.slice(0, length), usedBytes);
    }
    return address;
  }

  MemorySegment getMapping() {
    return mapping;
  }

  /** Ends allocation. The mapping lives as long as its arena. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
