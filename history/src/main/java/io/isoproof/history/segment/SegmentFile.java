package io.isoproof.history.segment;

import io.isoproof.history.storage.RunLayout;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The bytes of a segment file, which is opened by name for each read. Thread-safe. */
final class SegmentFile implements SegmentBytes {
  private final Path path;

  /** Holds the inode without a file descriptor. No page is accessed while the file has a name. */
  private volatile @Nullable MemorySegment mapping;

  SegmentFile(Path path) {
    this.path = path;
  }

  void retainContents(Arena arena) {
    try (RandomAccessFile file = openFile()) {
      mapping = file.getChannel().map(FileChannel.MapMode.READ_ONLY, 0, file.length(), arena);
    } catch (IOException _) {
      // Reads by name need no mapping, and report their own errors.
    }
  }

  @Override
  public void readBytes(int offset, byte[] target, int length) throws IOException {
    try (RandomAccessFile file = openFile()) {
      file.seek(offset);
      file.readFully(target, 0, length);
    } catch (FileNotFoundException exception) {
      MemorySegment contents = mapping;
      if (contents == null || contents.byteSize() < (long) offset + length) {
        throw exception;
      }
      try {
        copyThroughPipe(contents.asSlice(offset, length).asByteBuffer(), target);
      } finally {
        contents.unload(); // Mapped pages count toward the resident set.
      }
    }
  }

  /**
   * Lets the kernel read {@code mapped}, so a truncated or unreadable page gives an IOException. A
   * direct access gives SIGBUS, for which the JVM throws an error at an arbitrary later point.
   */
  private static void copyThroughPipe(ByteBuffer mapped, byte[] target) throws IOException {
    Pipe pipe = Pipe.open();
    try (Pipe.SinkChannel sink = pipe.sink();
        Pipe.SourceChannel source = pipe.source()) {
      sink.configureBlocking(false);
      source.configureBlocking(false);
      ByteBuffer copy = ByteBuffer.wrap(target);
      while (copy.position() < mapped.limit()) {
        sink.write(mapped);
        source.read(copy.limit(mapped.position()));
      }
    }
  }

  /** A running recorder may rename the file as damaged. Its intact sections are still valid. */
  private RandomAccessFile openFile() throws FileNotFoundException {
    try {
      return new RandomAccessFile(path.toFile(), "r");
    } catch (FileNotFoundException exception) {
      File renamed = new File(path + RunLayout.DAMAGED_SUFFIX);
      if (!renamed.exists()) {
        throw exception;
      }
      return new RandomAccessFile(renamed, "r");
    }
  }
}
