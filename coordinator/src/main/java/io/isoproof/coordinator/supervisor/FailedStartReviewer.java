package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.protocol.ProcessEvent;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides whether a restarted server that exited before it was marked ready had completed its
 * start. Times are on the coordinator's clock. Owned by the event loop.
 */
final class FailedStartReviewer {
  /** What is known about the server at its exit. */
  enum Progress {
    STARTING,
    /** A transaction had committed through it. */
    COMMITTED,
    /** It may have listened on its port while its readiness could not be checked. */
    UNCHECKED
  }

  /** The error of a comparison between a commit's time and an event's. */
  private static final long CLOCK_TOLERANCE_MILLIS = 250;

  /** A server may open its port and close it again between two polls of its agent. */
  private static final long PORT_POLL_TOLERANCE_MILLIS = 500;

  /**
   * A driver that fails over without {@code setNode} credits a node with the commits of others. So
   * commits count only if there are none for this long before and after the port was open.
   */
  private static final long FAILOVER_WINDOW_MILLIS = 2_000;

  /** A ready server is marked within this time, unless its checks are blocked. */
  private static final long MARK_DELAY_MILLIS = 1_000;

  /** A port that was open for less time may be due to a late poll of the agent. */
  private static final long MIN_OPEN_MILLIS = 2_000;

  /** How long after an exit a silent worker process is awaited, in a small fleet. */
  private static final long STATUS_TIMEOUT_MILLIS = 4_000;

  private record Exit(long eventId, long exitMillis, long portClosedMillis, boolean unchecked) {}

  private final NodeCommitTracker commits;
  private final long coordinatorStartMillis;
  private final Map<String, Exit> pendingExitsByNode = new HashMap<>();
  private final Map<String, Long> blockedMillisByNode = new HashMap<>();

  /** When the last incarnation that did not fail in its start was stopped or exited. */
  private final Map<String, Long> downMillisByNode = new HashMap<>();

  FailedStartReviewer(NodeCommitTracker commits, long coordinatorStartMillis) {
    this.commits = commits;
    this.coordinatorStartMillis = coordinatorStartMillis;
  }

  /** Notes that {@code nodes} cannot be checked or marked ready at {@code nowMillis}. */
  void recordBlockedChecks(Collection<String> nodes, long nowMillis) {
    nodes.forEach(node -> blockedMillisByNode.put(node, nowMillis));
  }

  /** Call it once for each event that is logged. */
  void recordEvent(String node, ProcessEvent event, long offsetMillis) {
    pendingExitsByNode.remove(node);
    if (event.kind() != ProcessEvent.Kind.START_FAILED) {
      downMillisByNode.put(node, event.id() + offsetMillis);
    }
  }

  /** Returns whether the node must stay down, so that no later incarnation commits. */
  boolean isReviewPending(String node) {
    return pendingExitsByNode.containsKey(node);
  }

  /**
   * Returns empty while statuses of worker processes are awaited.
   *
   * @param offsetMillis the coordinator's clock minus that of {@code event}
   * @param reportDelayMillis how much longer than in a small fleet a status may take
   */
  Optional<Progress> reviewExit(
      String node, ProcessEvent event, long offsetMillis, long nowMillis, long reportDelayMillis) {
    Exit exit = pendingExitsByNode.get(node);
    if (exit == null || exit.eventId() != event.id()) {
      exit = createExit(node, event, offsetMillis, nowMillis);
      pendingExitsByNode.put(node, exit);
    }
    boolean hasCommitted = hasCommitted(node, exit);
    long endMillis =
        exit.exitMillis() + (hasCommitted ? FAILOVER_WINDOW_MILLIS : CLOCK_TOLERANCE_MILLIS);
    long timeoutMillis = STATUS_TIMEOUT_MILLIS + reportDelayMillis;
    if (nowMillis - exit.exitMillis() < timeoutMillis
        && commits.hasLastStatus(exit.exitMillis() - timeoutMillis, endMillis)) {
      return Optional.empty();
    }
    if (hasCommitted) {
      return Optional.of(Progress.COMMITTED);
    }
    return Optional.of(exit.unchecked() ? Progress.UNCHECKED : Progress.STARTING);
  }

  private Exit createExit(String node, ProcessEvent event, long offsetMillis, long nowMillis) {
    // An event from before a reboot can have a later time than the present.
    long exitMillis = Math.min(nowMillis, event.id() + offsetMillis);
    long openMillis = event.id() - requireNonNullElse(event.portClosedMillis(), event.id());
    boolean wasBlocked =
        nowMillis - exitMillis > MARK_DELAY_MILLIS
            || blockedMillisByNode.getOrDefault(node, coordinatorStartMillis)
                > exitMillis - MARK_DELAY_MILLIS;
    return new Exit(
        event.id(),
        exitMillis,
        exitMillis - openMillis,
        !event.timeKnown() || (wasBlocked && openMillis >= MIN_OPEN_MILLIS));
  }

  private boolean hasCommitted(String node, Exit exit) {
    long downMillis = downMillisByNode.getOrDefault(node, Long.MIN_VALUE) + CLOCK_TOLERANCE_MILLIS;
    long fromMillis = Math.max(downMillis, exit.portClosedMillis() - PORT_POLL_TOLERANCE_MILLIS);
    long toMillis = exit.exitMillis() + CLOCK_TOLERANCE_MILLIS;
    return commits.hasCommit(node, fromMillis, toMillis)
        && !commits.hasCommit(
            node, Math.max(downMillis, fromMillis - FAILOVER_WINDOW_MILLIS), fromMillis)
        && !commits.hasCommit(node, toMillis, exit.exitMillis() + FAILOVER_WINDOW_MILLIS);
  }
}
