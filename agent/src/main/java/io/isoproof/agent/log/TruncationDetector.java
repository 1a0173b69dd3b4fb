package io.isoproof.agent.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a file was truncated, even if it has the same content again. It writes a marker to a
 * private mapping of the first page, which Linux discards in a truncation. The file does not
 * change. Not thread-safe.
 */
final class TruncationDetector implements AutoCloseable {
  private static final byte[] MARKER = "\1isoproof".getBytes(UTF_8);

  private final Arena arena;
  private final MemorySegment mapping;

  private TruncationDetector(Arena arena, FileChannel channel) throws IOException {
    this.arena = arena;
    // A longer mapping would extend the file.
    mapping =
        channel.map(FileChannel.MapMode.PRIVATE, 0, Math.min(channel.size(), MARKER.length), arena);
    copyBytes(createMarker(), mapping.asByteBuffer());
  }

  /** Returns null if the file is empty or cannot be mapped, for which Java needs write access. */
  static @Nullable TruncationDetector watchFile(Path path) {
    Arena arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
      if (channel.size() > 0) {
        return new TruncationDetector(arena, channel);
      }
    } catch (IOException _) {
      // A cursor still detects each truncation that changes the content.
    }
    arena.close();
    return null;
  }

  private ByteBuffer createMarker() {
    return ByteBuffer.wrap(Arrays.copyOf(MARKER, (int) mapping.byteSize()));
  }

  /** Returns whether the file was truncated and written again. */
  boolean isOverwritten() {
    ByteBuffer content = ByteBuffer.allocate((int) mapping.byteSize());
    try {
      copyBytes(mapping.asByteBuffer(), content);
      return !content.flip().equals(createMarker());
    } catch (IOException _) {
      return false;
    }
  }

  /** While the file is empty, direct access raises SIGBUS, whereas a system call only fails. */
  private static void copyBytes(ByteBuffer source, ByteBuffer target) throws IOException {
    Pipe pipe = Pipe.open();
    try (var output = pipe.sink();
        var input = pipe.source()) {
      output.write(source);
      input.read(target);
    }
  }

  @Override
  public void close() {
    arena.close();
  }
}
