package io.isoproof.agent.os;

import io.isoproof.core.storage.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that names a process, and that this process touches every second. An instance watches one
 * incarnation of that process, and is owned by one thread.
 */
public final class Heartbeat {
  private static final Logger LOGGER = LoggerFactory.getLogger(Heartbeat.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(12);
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);

  private final File file;
  private final LongSupplier clockNanos;
  private long lastModifiedMillis;
  private long lastPollNanos;
  private long remainingNanos = STARTUP_TIMEOUT.toNanos();

  /** Starts to watch a process that is about to start. */
  public Heartbeat(Path file, LongSupplier clockNanos) {
    this.file = file.toFile();
    this.clockNanos = clockNanos;
    lastModifiedMillis = this.file.lastModified();
    lastPollNanos = clockNanos.getAsLong();
  }

  /** Makes {@code file} the heartbeat of this process, until it exits. */
  public static void startWriting(Path file) {
    try {
      DurableFiles.writeJson(file, ProcessTree.identifyTree(ProcessHandle.current().pid(), ""));
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}: {}", file, e.toString()); // Healing must work on a full disk.
    }
    Thread.ofPlatform()
        .daemon()
        .name("heartbeat")
        .start(
            () -> {
              while (true) {
                file.toFile().setLastModified(System.currentTimeMillis());
                LockSupport.parkNanos(INTERVAL.toNanos());
              }
            });
  }

  /** Waits for a change of {@code file}, and returns whether its writer has hung instead. */
  public static boolean detectHang(Path file) throws IOException {
    long modifiedMillis = file.toFile().lastModified();
    return Files.exists(file)
        && !Polling.waitUntil(TIMEOUT, () -> file.toFile().lastModified() != modifiedMillis);
  }

  /** Kills the process that {@code file} names, if it is alive, but none of its descendants. */
  public static void killWriter(Path file) throws IOException {
    if (Files.exists(file)) {
      DurableFiles.readJson(file, ProcessTree.class).killRoot();
    }
  }

  /**
   * Returns whether the process has hung. Call it several times a second: longer intervals count as
   * one second, because whatever delayed the caller may have delayed the process too.
   */
  public boolean hasTimedOut() {
    long nowNanos = clockNanos.getAsLong();
    long modifiedMillis = file.lastModified();
    remainingNanos =
        modifiedMillis == lastModifiedMillis
            ? remainingNanos - Math.min(nowNanos - lastPollNanos, INTERVAL.toNanos())
            : TIMEOUT.toNanos();
    lastModifiedMillis = modifiedMillis;
    lastPollNanos = nowNanos;
    return remainingNanos < 0 && file.exists();
  }
}
