package io.isoproof.databases.reference.protocol;

import java.time.Duration;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the mean duration of one nested part of a commit. The differences between the parts are the
 * time in the network and in queues. Thread-safe.
 */
public final class LatencyLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(LatencyLog.class);
  private static final Duration INTERVAL = Duration.ofSeconds(30);

  private final String partName;
  private long intervalStartNanos;
  private long sampleCount;
  private long totalNanos;

  public LatencyLog(String partName) {
    this.partName = partName;
  }

  /** Adds the time from {@code startNanos} until now. */
  public synchronized void addSample(long startNanos) {
    long nowNanos = System.nanoTime();
    if (sampleCount++ == 0) {
      intervalStartNanos = startNanos;
    }
    totalNanos += nowNanos - startNanos;
    if (nowNanos - intervalStartNanos >= INTERVAL.toNanos()) {
      LOGGER.info(
          String.format(
              Locale.ROOT,
              "%s: mean %.2f ms, %.0f a second",
              partName,
              totalNanos / 1e6 / sampleCount,
              sampleCount * 1e9 / (nowNanos - intervalStartNanos)));
      sampleCount = 0;
      totalNanos = 0;
    }
  }
}
