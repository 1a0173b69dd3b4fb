package io.isoproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Detects a disk on which writes block. Owned by the thread that calls {@link #pollHang}. */
final class DiskProbe {
  private final Runnable write;
  private final Duration timeout;
  private final LongSupplier nanoClock;
  private @Nullable Thread writer;
  private long writeStartNanos;

  DiskProbe(List<Path> directories, Duration timeout) {
    this(() -> directories.forEach(DiskProbe::rewriteModificationTime), timeout, System::nanoTime);
  }

  DiskProbe(Runnable write, Duration timeout, LongSupplier nanoClock) {
    this.write = write;
    this.timeout = timeout;
    this.nanoClock = nanoClock;
  }

  /** Starts a write unless one is pending, and returns whether that one exceeds the timeout. */
  boolean pollHang() {
    if (writer == null || !writer.isAlive()) {
      writeStartNanos = nanoClock.getAsLong();
      writer = Thread.ofPlatform().daemon().name("disk-probe").start(write);
    }
    return nanoClock.getAsLong() - writeStartNanos > timeout.toNanos();
  }

  /** Writes to the file system without creating a file or syncing other data. */
  private static void rewriteModificationTime(Path directory) {
    try {
      Files.setLastModifiedTime(directory, Files.getLastModifiedTime(directory));
    } catch (IOException _) {
      // A disk that returns an error does not hang.
    }
  }
}
