package io.isoproof.agent;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The disk space that a machine has for a new run.
 *
 * @param freeBytes for the run's files, including what retention deletes when the run starts
 * @param freeScratchBytes for the live checker, or null if it shares {@code freeBytes}
 */
public record DiskSpace(long freeBytes, @Nullable Long freeScratchBytes) {
  /** Measures the space of an agent whose runs are on the file system of {@code directory}. */
  public static DiskSpace measureSpace(AgentConfiguration configuration, Path directory)
      throws IOException {
    String scratchDirectory = configuration.scratchDirectory();
    long freeBytes =
        directory.toFile().getUsableSpace() + new Retention(configuration).measureExpiredBytes();
    if (scratchDirectory == null
        || readDeviceId(Path.of(scratchDirectory)).equals(readDeviceId(directory))) {
      return new DiskSpace(freeBytes, null);
    }
    return new DiskSpace(freeBytes, new File(scratchDirectory).getUsableSpace());
  }

  private static Object readDeviceId(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }

  public boolean canHold(long historyBytes, long scratchBytes) {
    return historyBytes <= freeBytes
        && scratchBytes <= Objects.requireNonNullElse(freeScratchBytes, freeBytes - historyBytes);
  }
}
