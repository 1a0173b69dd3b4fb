package io.isoproof.history.storage;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Keeps the mapped pages of scratch files in the resident set below a limit. It measures them,
 * because one access maps between 4 KiB and 2 MiB, depending on the kernel and the file system.
 * Unloaded pages stay accessible. Any thread may use an instance.
 */
public final class MappedPageLimiter {
  private static final long MIN_LIMIT_BYTES = 16L << 20;

  /** A bound on the rate at which all threads map pages. */
  private static final long MAPPED_BYTES_PER_NANOSECOND = 40;

  private static final String RESIDENT_FIELD = "VmRSS:";
  private static final String ANONYMOUS_FIELD = "RssAnon:";

  /** What happens to a mapping's pages when the limit is near. */
  public enum Retention {
    UNLOAD_FIRST,
    UNLOAD_LAST,
    /** The pages do not count toward the limit, and only the kernel reclaims them. */
    KEEP
  }

  private record Mapping(MemorySegment segment, Retention retention) {}

  private final long limitBytes;
  private final long intervalNanos;
  private final Queue<Mapping> mappings = new ConcurrentLinkedQueue<>();
  private final Lock lock = new ReentrantLock();

  /** The file-backed bytes that do not count: the JVM's own files, and kept mappings. */
  private final AtomicLong exemptBytes = new AtomicLong();

  private volatile boolean active;

  private volatile long lastMeasurementNanos;

  public MappedPageLimiter(long limitBytes) {
    this.limitBytes = Math.max(limitBytes, MIN_LIMIT_BYTES);
    intervalNanos = this.limitBytes / 2 / MAPPED_BYTES_PER_NANOSECOND;
    lastMeasurementNanos = System.nanoTime() - intervalNanos;
  }

  /** Registers a mapping that has not been accessed yet. */
  public synchronized void addMapping(MemorySegment segment, Retention retention) {
    if (mappings.isEmpty()) {
      exemptBytes.set(measureFileBackedBytes());
    }
    mappings.add(new Mapping(segment, retention));
    if (retention == Retention.KEEP) {
      exemptBytes.addAndGet(segment.byteSize());
    } else {
      active = true;
    }
  }

  /** Unloads and forgets {@code segment}, if it was added with a retention other than KEEP. */
  public void removeMapping(MemorySegment segment) {
    if (mappings.removeIf(mapping -> mapping.segment().equals(segment))) {
      segment.unload();
    }
  }

  /**
   * Unloads pages if they fill half of the limit, which leaves the other half for the accesses
   * between two calls. While a measurement is overdue, callers wait, so that they map no more.
   */
  public void limitMappedPages() {
    long elapsedNanos = active ? System.nanoTime() - lastMeasurementNanos : 0;
    if (elapsedNanos < intervalNanos) {
      return;
    }
    if (elapsedNanos > 2 * intervalNanos) {
      lock.lock();
    } else if (!lock.tryLock()) {
      return;
    }
    try {
      if (System.nanoTime() - lastMeasurementNanos >= intervalNanos) {
        if (unloadIfNeeded(Retention.UNLOAD_FIRST)) {
          unloadIfNeeded(Retention.UNLOAD_LAST);
        }
        lastMeasurementNanos = System.nanoTime();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns the part of this process's resident set that files back, or 0 without procfs. */
  public static long measureFileBackedBytes() {
    try (InputStream input = new FileInputStream("/proc/self/status")) {
      String status = new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
      return parseBytes(status, RESIDENT_FIELD) - parseBytes(status, ANONYMOUS_FIELD);
    } catch (IOException _) {
      return 0;
    }
  }

  private boolean unloadIfNeeded(Retention retention) {
    if (measureFileBackedBytes() - exemptBytes.get() <= limitBytes / 2) {
      return false;
    }

    for (Mapping mapping : mappings) {
      if (mapping.retention() == retention) {
        mapping.segment().unload();
      }
    }
    return true;
  }

  private static long parseBytes(String status, String field) {
    int start = status.indexOf(field) + field.length();
    return Long.parseLong(status.substring(start, status.indexOf("kB", start)).strip()) << 10;
  }
}
