package io.isoproof.recorder.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.isoproof.history.HistoryFormatException;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A directory of the file system, locked against other recorders until it is closed. */
public final class FileDisk implements Disk, AutoCloseable {
  private static final String LOCK_FILE = "lock";
  private static final String TEMPORARY_SUFFIX = ".tmp";

  private interface Query<T> {
    T run() throws IOException;
  }

  private interface Update {
    void run() throws IOException;
  }

  private final Path directory;
  private final FileStore fileStore;
  private final FileChannel lockChannel;

  /** Creates {@code directory} if necessary, and removes what interrupted writes left in it. */
  public FileDisk(Path directory) throws IOException {
    this.directory = directory;
    createDirectoryDurably(directory.toAbsolutePath());
    fileStore = Files.getFileStore(directory);
    lockChannel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new IOException("another recorder is using " + directory);
    }
    listFiles().stream().filter(name -> name.endsWith(TEMPORARY_SUFFIX)).forEach(this::deleteFile);
    syncPath(directory);
  }

  @Override
  public List<String> listFiles() {
    return runQuery(
        () -> {
          try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).toList();
          }
        });
  }

  @Override
  public OptionalLong getLength(String name) {
    return runQuery(
        () -> {
          try {
            return OptionalLong.of(Files.size(directory.resolve(name)));
          } catch (NoSuchFileException _) {
            return OptionalLong.empty();
          }
        });
  }

  @Override
  public Optional<byte[]> readPrefix(String name, int maxLength) {
    return runQuery(
        () -> {
          Path file = directory.resolve(name);
          try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
            byte[] bytes = new byte[(int) Math.min(maxLength, Files.size(file))];
            try {
              input.readFully(bytes);
            } catch (IOException e) {
              throw new HistoryFormatException("its contents are unreadable: " + e, e);
            }
            return Optional.of(bytes);
          } catch (NoSuchFileException _) {
            return Optional.empty();
          }
        });
  }

  @Override
  public void writeFile(String name, byte[] contents) {
    Path temporary = directory.resolve(name + TEMPORARY_SUFFIX);
    runUpdate(
        () -> {
          try (FileChannel channel =
              FileChannel.open(temporary, CREATE, TRUNCATE_EXISTING, WRITE)) {
            writeDurably(channel, ByteBuffer.wrap(contents));
          }
        });
    renameFile(name + TEMPORARY_SUFFIX, name);
  }

  @Override
  public AppendableFile createFile(String name) {
    FileChannel channel =
        runQuery(() -> FileChannel.open(directory.resolve(name), CREATE_NEW, WRITE));
    runUpdate(() -> syncPath(directory));
    return new AppendableFile() {
      @Override
      public void appendDurably(ByteBuffer bytes) {
        runUpdate(() -> writeDurably(channel, bytes));
      }

      @Override
      public void close() {
        runUpdate(channel::close);
      }
    };
  }

  @Override
  public void syncFile(String name) {
    runUpdate(() -> syncPath(directory.resolve(name)));
  }

  @Override
  public void renameFile(String name, String newName) {
    runUpdate(
        () -> {
          Files.move(
              directory.resolve(name), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
          syncPath(directory);
        });
  }

  @Override
  public void deleteFile(String name) {
    runUpdate(() -> Files.deleteIfExists(directory.resolve(name)));
  }

  @Override
  public long getFreeBytes() {
    return runQuery(fileStore::getUsableSpace);
  }

  @Override
  public void close() {
    runUpdate(lockChannel::close);
  }

  private static void createDirectoryDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectoryDurably(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  private static void writeDurably(FileChannel channel, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes);
    }
    channel.force(false);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private <T> T runQuery(Query<T> query) {
    try {
      return query.run();
    } catch (IOException e) {
      throw new UncheckedIOException("I/O error in " + directory + ": " + e.getMessage(), e);
    }
  }

  private void runUpdate(Update update) {
    runQuery(
        () -> {
          update.run();
          return true;
        });
  }
}
