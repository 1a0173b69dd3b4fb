package io.isoproof.benchmarks.generator;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * Keeps the final list of every key in a temporary file until the final sweep, so that memory does
 * not grow with the history. One thread at a time owns it.
 */
final class KeyArchive implements Closeable {
  private static final int COMPRESSION_LEVEL = -1;

  /** The real sweep also reads keys of similar age together, in ascending order. */
  private static final int SORTED_GROUP_SIZE = 1 << 20;

  private final Path file;
  private final DataOutputStream output;
  private long keyCount;

  KeyArchive(Path scratchDirectory) throws IOException {
    file = Files.createTempFile(scratchDirectory, "final-lists", ".zst");
    output =
        new DataOutputStream(
            new BufferedOutputStream(
                new ZstdOutputStream(Files.newOutputStream(file), COMPRESSION_LEVEL)
                    .setWorkers(1)));
  }

  void addList(long key, long[] elements, int length) {
    ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + length * Long.BYTES);
    buffer.putLong(key).putInt(length).asLongBuffer().put(elements, 0, length);
    try {
      output.write(buffer.array());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    keyCount++;
  }

  long getKeyCount() {
    return keyCount;
  }

  /** Releases the compressor. No list can be added afterwards. */
  void finishWriting() {
    try {
      output.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Passes each list of a finished archive and its key to {@code consumer}, and deletes the file.
   */
  void drainLists(ObjLongConsumer<long[]> consumer) {
    try (var input =
        new DataInputStream(
            new BufferedInputStream(
                new ZstdInputStream(
                    Files.newInputStream(file, StandardOpenOption.DELETE_ON_CLOSE))))) {
      for (long remaining = keyCount; remaining > 0; remaining -= SORTED_GROUP_SIZE) {
        readGroup(input, Math.min(remaining, SORTED_GROUP_SIZE)).stream()
            .sorted(Map.Entry.comparingByKey())
            .forEach(entry -> consumer.accept(entry.getValue(), entry.getKey()));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void close() throws IOException {
    try (output) {
      Files.deleteIfExists(file);
    }
  }

  private static List<Map.Entry<Long, long[]>> readGroup(DataInputStream input, long count)
      throws IOException {
    List<Map.Entry<Long, long[]>> group = new ArrayList<>();
    while (group.size() < count) {
      long key = input.readLong();
      long[] elements = new long[input.readInt()];
      ByteBuffer.wrap(input.readNBytes(elements.length * Long.BYTES)).asLongBuffer().get(elements);
      group.add(Map.entry(key, elements));
    }
    return group;
  }
}
