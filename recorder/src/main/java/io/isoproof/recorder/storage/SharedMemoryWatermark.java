package io.isoproof.recorder.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.isoproof.recorder.replica.VoteWatermark;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link VoteWatermark} in a file of {@code /dev/shm}. It stays absent if that is unusable. */
public final class SharedMemoryWatermark implements VoteWatermark, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedMemoryWatermark.class);
  private static final Path DIRECTORY = Path.of("/dev/shm");
  private static final String NAME_PREFIX = "isoproof-recorder-";
  private static final Duration MAX_UNMODIFIED_AGE = Duration.ofDays(1);
  private static final int BYTE_COUNT = 2 * Long.BYTES;

  private final Path path;
  private @Nullable FileChannel channel;
  private @Nullable Value storedValue;
  private boolean failed;

  /** Reads the watermark of {@code recorderDirectory}, and deletes expired ones of other runs. */
  public SharedMemoryWatermark(String runId, Path recorderDirectory) {
    path = resolvePath(runId, recorderDirectory);
    storedValue = readFile();
    if (storedValue == null) {
      deleteFile();
    }
    long minTimeMillis = System.currentTimeMillis() - MAX_UNMODIFIED_AGE.toMillis();
    File[] files = DIRECTORY.toFile().listFiles((_, name) -> name.startsWith(NAME_PREFIX));
    for (File file : files == null ? new File[0] : files) {
      if (file.lastModified() < minTimeMillis && !file.equals(path.toFile())) {
        var _ = file.delete(); // Fails for another user's file.
      }
    }
  }

  public static Path resolvePath(String runId, Path recorderDirectory) {
    String identity = runId + " " + recorderDirectory.toAbsolutePath();
    return DIRECTORY.resolve(NAME_PREFIX + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)));
  }

  @Override
  public Optional<Value> readValue() {
    return Optional.ofNullable(storedValue);
  }

  /** Makes one system call within one page, which a signal cannot tear. */
  @Override
  public void writeValue(Value value) {
    if (failed || value.equals(storedValue)) {
      return;
    }
    try {
      if (channel == null) {
        deleteFile();
        channel = FileChannel.open(path, CREATE_NEW, WRITE);
      }
      ByteBuffer bytes =
          ByteBuffer.allocate(BYTE_COUNT).putLong(value.incarnation()).putLong(value.batchCount());
      channel.write(bytes.flip(), 0);
      storedValue = value;
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}, so a restart cannot verify the disk: {}", path, e.toString());
      failed = true;
      deleteFile();
      storedValue = null;
    }
  }

  @Override
  public void deleteValue() {
    if (storedValue != null) {
      close();
      deleteFile();
      storedValue = null;
    }
  }

  /** Keeps the file for the next start. */
  @Override
  public void close() {
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot close {}: {}", path, e.toString());
    }
    channel = null;
  }

  /** Every user may create files in shared memory, so only those of this process's user count. */
  private @Nullable Value readFile() {
    try {
      if (!Files.isRegularFile(path, NOFOLLOW_LINKS)
          || !Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
        return null;
      }
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
      return bytes.remaining() == BYTE_COUNT ? new Value(bytes.getLong(), bytes.getLong()) : null;
    } catch (IOException _) {
      return null;
    }
  }

  private void deleteFile() {
    var _ = path.toFile().delete();
  }
}
