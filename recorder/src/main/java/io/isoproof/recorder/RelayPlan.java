package io.isoproof.recorder;

import java.time.Duration;

/**
 * One worker process's part in its run's relays. journal/relays.md derives the numbers.
 *
 * @param processIndex from 0; a replacement process keeps it
 * @param port the port of this process's relay, if it hosts one and the port is free
 */
public record RelayPlan(int processIndex, int processCount, int port) {
  /** The plan of a writer that sends directly to the recorders. */
  public static final RelayPlan NONE = new RelayPlan(0, 1, 0);

  private static final int MAX_DIRECT_PROCESS_COUNT = 24;

  /** All relays together send each recorder 1,000 frames a second. */
  private static final Duration FORWARD_INTERVAL_PER_RELAY = Duration.ofMillis(1);

  /** A longer delay would widen real-time intervals enough to hide reads that are 50 ms stale. */
  private static final Duration MAX_FORWARD_INTERVAL = Duration.ofMillis(16);

  /** Without any relay, all writers together send each recorder 1,000 frames a second. */
  private static final Duration DIRECT_INTERVAL_PER_PROCESS = Duration.ofMillis(1);

  /** Returns the number of relays in a run of {@code processCount} worker processes. */
  public static int countRelays(int processCount) {
    return processCount <= MAX_DIRECT_PROCESS_COUNT ? 0 : (int) Math.ceil(Math.sqrt(processCount));
  }

  public boolean usesRelays() {
    return countRelays(processCount) > 0;
  }

  /** The first processes host the relays, because they are placed on different agents. */
  public boolean hostsRelay() {
    return processIndex < countRelays(processCount);
  }

  /** Returns the time between a relay's frames to one recorder. */
  public Duration getForwardInterval() {
    Duration interval = FORWARD_INTERVAL_PER_RELAY.multipliedBy(countRelays(processCount));
    return interval.compareTo(MAX_FORWARD_INTERVAL) < 0 ? interval : MAX_FORWARD_INTERVAL;
  }

  /** Returns the least time between the frames of a writer that reaches no relay. */
  public Duration getDirectInterval() {
    return DIRECT_INTERVAL_PER_PROCESS.multipliedBy(processCount);
  }
}
