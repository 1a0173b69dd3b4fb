package io.isoproof.history.run;

import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.SegmentBytes;
import io.isoproof.history.storage.ScratchSpace;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An unlinked temporary file for the segments that a reader receives, or assembles from logs or
 * from parts of other segments. It is created when they outgrow a small share of the heap.
 * Thread-safe.
 */
final class SpillFile implements AutoCloseable {
  private static final long MAX_HEAP_BYTES = 16 << 20;

  /** This much stays in the heap if it cannot be written, so that a check outlasts a full disk. */
  private static final long MAX_UNWRITTEN_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** The summaries' first ranges stay in the heap, where each takes about 55 bytes. */
  private static final long MAX_HEAP_RANGE_COUNT = 1 << 19;

  private static final long TABLE_CHUNK_BYTES = 16 << 20;

  private final Path directory;

  // Unlike a FileChannel, this stays open when a reading thread is interrupted.
  private @Nullable RandomAccessFile file;
  private long byteCount;
  private long unwrittenByteCount;
  private long rangeCount;
  private MemorySegment freeTableMemory = MemorySegment.NULL;

  SpillFile(Path directory) {
    this.directory = directory;
  }

  /** Returns the total length of the stored segments. */
  synchronized long getByteCount() {
    return byteCount;
  }

  synchronized Segment storeSegment(byte[] contents) {
    Segment segment = new Segment(storeBytes(contents), contents.length);
    rangeCount += segment.getSummary().ranges().size();
    try {
      return rangeCount <= MAX_HEAP_RANGE_COUNT
          ? segment
          : segment.offloadStreamTable(this::allocateTableMemory);
    } catch (UncheckedIOException _) {
      // The disk is full, which storeBytes tolerates only for a bounded number of segments.
      return segment;
    }
  }

  private MemorySegment allocateTableMemory(long tableBytes) {
    if (freeTableMemory.byteSize() < tableBytes) {
      freeTableMemory =
          new ScratchSpace(directory).allocateMemory(Math.max(tableBytes, TABLE_CHUNK_BYTES));
    }
    MemorySegment memory = freeTableMemory.asSlice(0, tableBytes);
    freeTableMemory = freeTableMemory.asSlice(tableBytes);
    return memory;
  }

  synchronized SegmentBytes storeBytes(byte[] contents) {
    byteCount += contents.length;
    if (byteCount <= MAX_HEAP_BYTES) {
      return SegmentBytes.ofArray(contents);
    }
    try {
      RandomAccessFile output = getFile();
      long base = output.length();
      output.seek(base);
      output.write(contents);
      return (offset, target, length) -> readBytes(base + offset, target, length);
    } catch (IOException exception) {
      unwrittenByteCount += contents.length;
      if (unwrittenByteCount <= MAX_UNWRITTEN_BYTES) {
        return SegmentBytes.ofArray(contents);
      }
      throw new UncheckedIOException("cannot write a temporary file in " + directory, exception);
    }
  }

  @Override
  public synchronized void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private synchronized void readBytes(long position, byte[] target, int length) throws IOException {
    getFile().seek(position);
    getFile().readFully(target, 0, length);
  }

  private RandomAccessFile getFile() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(directory, "isoproof-history", ".tmp");
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    }
    return file;
  }
}
