package io.isoproof.history.storage;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Provides storage in unlinked files of {@code directory}, which cannot outlive the process. */
public record ScratchSpace(Path directory) {
  private static final int MAX_HEAP_BYTES = 8 << 20;
  private static final int WRITE_BYTES = 128 << 10;

  public FileChannel openFile() {
    try {
      return FileChannel.open(
          Files.createTempFile(directory, "isoproof-", ".tmp"), READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException exception) {
      throw wrapException(exception);
    }
  }

  /**
   * Returns zeroed memory, which is a mapped file if it is large. The garbage collector frees it.
   */
  public MemorySegment allocateMemory(long byteCount) {
    if (byteCount <= MAX_HEAP_BYTES) {
      return MemorySegment.ofArray(new byte[(int) byteCount]);
    }
    try (FileChannel channel = openFile()) {
      // Writing reserves the disk blocks, so a full disk is an exception and not a later signal.
      ByteBuffer zeros = ByteBuffer.allocate(WRITE_BYTES);
      while (channel.position() < byteCount) {
        channel.write(zeros.clear());
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
    } catch (IOException exception) {
      throw wrapException(exception);
    }
  }

  public UncheckedIOException wrapException(IOException exception) {
    return new UncheckedIOException("cannot use a scratch file in " + directory, exception);
  }
}
