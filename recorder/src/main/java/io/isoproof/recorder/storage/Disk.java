package io.isoproof.recorder.storage;

import io.isoproof.history.storage.LogFormat;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** One flat directory. Thread-safe. Failures are {@link java.io.UncheckedIOException}s. */
public interface Disk {
  /** A file that grows. Confined to one thread. */
  interface AppendableFile {
    /** Appends the remaining bytes and returns once they are durable. */
    void appendDurably(ByteBuffer bytes);

    void close();
  }

  List<String> listFiles();

  /** Returns the length in bytes, or nothing if the file does not exist. */
  OptionalLong getLength(String name);

  /**
   * Returns up to {@code maxLength} leading bytes, or nothing if the file does not exist.
   *
   * @throws io.isoproof.history.HistoryFormatException if the file opens but cannot be read, as on
   *     a bad sector
   */
  Optional<byte[]> readPrefix(String name, int maxLength);

  default Optional<byte[]> readFile(String name) {
    return readPrefix(name, LogFormat.MAX_FILE_BYTES);
  }

  /** Creates or replaces a file, atomically and durably. */
  void writeFile(String name, byte[] contents);

  /** Creates an empty file, durably. */
  AppendableFile createFile(String name);

  /** Makes durable what an earlier process wrote to the file. */
  void syncFile(String name);

  void renameFile(String name, String newName);

  /** Deletes the file if it exists. A power loss may undo the deletion. */
  void deleteFile(String name);

  long getFreeBytes();
}
