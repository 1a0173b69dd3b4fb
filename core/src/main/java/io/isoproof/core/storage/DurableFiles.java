package io.isoproof.core.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Reads and durably writes state files and directories. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically and durably with {@code value} as JSON. */
  public static void writeJson(Path file, Object value) throws IOException {
    Path directory = Files.createDirectories(file.getParent());
    Path temporaryFile = resolveTemporaryFile(file);
    byte[] bytes = Json.MAPPER.writeValueAsBytes(value);
    // Truncating first would free the space of reserveSpace.
    Files.write(temporaryFile, bytes, CREATE, WRITE);
    try (FileChannel channel = FileChannel.open(temporaryFile, WRITE)) {
      channel.truncate(bytes.length).force(true);
    }
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    syncPath(directory);
  }

  /**
   * Tries to allocate space in which the next {@link #writeJson} of {@code file} succeeds on a full
   * disk.
   */
  public static void reserveSpace(Path file, int byteCount) {
    try {
      Files.write(resolveTemporaryFile(file), new byte[byteCount], CREATE, WRITE);
    } catch (IOException _) {
      // The next write then needs free space, and reports if there is none.
    }
  }

  private static Path resolveTemporaryFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  public static <T> T readJson(Path file, Class<T> type) throws IOException {
    try {
      return Json.MAPPER.readValue(file.toFile(), type);
    } catch (IOException e) {
      throw new IOException("Cannot read " + file + ": " + ErrorMessages.describeError(e), e);
    }
  }

  /** Calls fsync on a file or a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Returns the entries of {@code directory} in name order, or none if it is not a directory. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /** Deletes {@code root}, if it exists, with its contents. Does not follow symbolic links. */
  public static void deleteRecursively(Path root) throws IOException {
    if (!Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
