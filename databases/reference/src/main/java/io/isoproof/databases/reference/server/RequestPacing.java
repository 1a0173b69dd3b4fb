package io.isoproof.databases.reference.server;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a node's request rate among its client connections. A request's packets cost more than
 * its transactions, so with many client processes each must send fewer and larger requests
 * (journal/reference-many-clients.md). Thread-safe.
 */
final class RequestPacing {
  private static final int UNPACED_CONNECTIONS_PER_CORE = 16;

  /** Allows about 1,000 requests a second for each core. */
  private static final Duration INTERVAL_PER_CONNECTION = Duration.ofMillis(1);

  private static final int ENTRIES_PER_REQUEST_INTERVAL = 8;

  /** Replies still leave before TCP's delayed acknowledgement, which would be one more packet. */
  private static final Duration MAX_ENTRY_INTERVAL = Duration.ofMillis(25);

  private final int coreCount;
  private final AtomicInteger connectionCount = new AtomicInteger();

  RequestPacing(int coreCount) {
    this.coreCount = coreCount;
  }

  void addConnection() {
    connectionCount.incrementAndGet();
  }

  void removeConnection() {
    connectionCount.decrementAndGet();
  }

  /** Returns the mean time that each connection should leave between its requests. */
  Duration getRequestInterval() {
    int excessCount = Math.max(0, connectionCount.get() - UNPACED_CONNECTIONS_PER_CORE * coreCount);
    return Duration.ofNanos(INTERVAL_PER_CONNECTION.toNanos() * excessCount / coreCount);
  }

  /**
   * Returns the minimum time between log entries. Paced clients gain nothing from frequent ones.
   */
  Duration getEntryInterval() {
    return Duration.ofNanos(
        Math.min(
            MAX_ENTRY_INTERVAL.toNanos(),
            getRequestInterval().toNanos() / ENTRIES_PER_REQUEST_INTERVAL));
  }
}
