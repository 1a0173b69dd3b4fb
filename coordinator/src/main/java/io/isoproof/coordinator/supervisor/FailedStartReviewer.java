package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.coordinator.supervisor.NodeCommitTracker.Downtime;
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
    /** It had committed a transaction that no other node or incarnation can have served. */
    COMMITTED,
    /** It may have listened on its port while its readiness could not be checked. */
    UNCHECKED
  }

  /** The error of a comparison between a commit's time and an event's. */
  private static final long CLOCK_TOLERANCE_MILLIS = 250;

  /** A ready server is marked within this time, unless its checks are blocked. */
  private static final long MARK_DELAY_MILLIS = 1_000;

  /** A port that was open for less time may be due to a late poll of the agent. */
  private static final long MIN_OPEN_MILLIS = 2_000;

  /** How long after an exit a silent worker process is awaited, in a small fleet. */
  private static final long STATUS_TIMEOUT_MILLIS = 4_000;

  private record Exit(
      long eventId,
      long exitMillis,
      long minExitMillis,
      long previousExitMillis,
      boolean unchecked) {}

  private final NodeCommitTracker commits;
  private final long coordinatorStartMillis;
  private final Map<String, Exit> pendingExitsByNode = new HashMap<>();
  private final Map<String, Long> blockedMillisByNode = new HashMap<>();

  FailedStartReviewer(NodeCommitTracker commits, long coordinatorStartMillis) {
    this.commits = commits;
    this.coordinatorStartMillis = coordinatorStartMillis;
  }

  /** Notes that {@code nodes} cannot be checked or marked ready at {@code nowMillis}. */
  void recordBlockedChecks(Collection<String> nodes, long nowMillis) {
    nodes.forEach(node -> blockedMillisByNode.put(node, nowMillis));
  }

  /** Call it once for each event that is logged. */
  void recordEvent(String node) {
    pendingExitsByNode.remove(node);
  }

  /** Returns whether the node must stay down, so that no later incarnation commits. */
  boolean isReviewPending(String node) {
    return pendingExitsByNode.containsKey(node);
  }

  /**
   * Returns empty while statuses of worker processes or reports of the agent are awaited.
   *
   * @param offsetMillis the coordinator's clock minus that of {@code event}
   * @param uncertaintyMillis by how much {@code offsetMillis} may be too high
   * @param reportDelayMillis how much longer than in a small fleet a status may take
   */
  Optional<Progress> reviewExit(
      String node,
      ProcessEvent event,
      long offsetMillis,
      long uncertaintyMillis,
      long nowMillis,
      long reportDelayMillis) {
    Exit exit = pendingExitsByNode.get(node);
    if (exit == null || exit.eventId() != event.id()) {
      exit = createExit(node, event, offsetMillis, uncertaintyMillis, nowMillis);
      pendingExitsByNode.put(node, exit);
    }
    Downtime downtime =
        commits
            .findDowntime(node, event.id())
            .orElse(new Downtime(event.id(), exit.minExitMillis(), false));
    // No other incarnation ran in this range.
    if (commits.hasCommit(
        node,
        exit.previousExitMillis() + CLOCK_TOLERANCE_MILLIS,
        downtime.untilMillis() - CLOCK_TOLERANCE_MILLIS)) {
      return Optional.of(Progress.COMMITTED);
    }
    long endMillis = exit.exitMillis() + CLOCK_TOLERANCE_MILLIS;
    long timeoutMillis = STATUS_TIMEOUT_MILLIS + reportDelayMillis;
    boolean awaitsAgent =
        downtime.isOngoing() && downtime.untilMillis() < endMillis + CLOCK_TOLERANCE_MILLIS;
    if (nowMillis - exit.exitMillis() < timeoutMillis
        && (awaitsAgent || commits.hasLastStatus(exit.exitMillis() - timeoutMillis, endMillis))) {
      return Optional.empty();
    }
    return Optional.of(exit.unchecked() ? Progress.UNCHECKED : Progress.STARTING);
  }

  private Exit createExit(
      String node, ProcessEvent event, long offsetMillis, long uncertaintyMillis, long nowMillis) {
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
        exitMillis - uncertaintyMillis,
        exitMillis - (event.id() - requireNonNullElse(event.previousExitMillis(), event.id())),
        !event.timeKnown() || (wasBlocked && openMillis >= MIN_OPEN_MILLIS));
  }
}
