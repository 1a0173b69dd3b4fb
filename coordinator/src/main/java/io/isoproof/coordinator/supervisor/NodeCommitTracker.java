package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.workload.NodeCommits;
import io.isoproof.workload.WorkerStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps the start and end times of transactions that each node is known to have committed, on the
 * coordinator's clock. It has the last of each worker status. Owned by the event loop.
 */
public final class NodeCommitTracker {
  private static final long RETENTION_MILLIS = 120_000;

  private final Map<String, NavigableMap<Long, Long>> commitsByNode = new HashMap<>();
  private final Map<Integer, Long> statusMillisByStream = new HashMap<>();

  /** Must get every report: after a takeover, the first ones have the undelivered statuses. */
  public void processReport(AgentSession agent, CoordinatorRequest.Report report, long nowMillis) {
    long offsetMillis = nowMillis - report.clockMillis() - agent.getReportAgeMillis();
    report.workerStatuses().forEach(status -> addStatus(status, offsetMillis));
  }

  /** {@code offsetMillis} is the coordinator's clock minus that of the worker's machine. */
  private void addStatus(WorkerStatus status, long offsetMillis) {
    statusMillisByStream.merge(status.streamId(), status.clockMillis() + offsetMillis, Math::max);
    for (NodeCommits commits : status.nodeCommits()) {
      NavigableMap<Long, Long> endByStart = getEndMillisByStart(commits.node());
      endByStart.merge(
          commits.lastStartMillis() + offsetMillis,
          commits.lastEndMillis() + offsetMillis,
          Math::min);
      endByStart.headMap(endByStart.lastKey() - RETENTION_MILLIS).clear();
    }
  }

  /** Returns whether a commit started and ended in the half-open range, which may be empty. */
  boolean hasCommit(String node, long fromMillis, long toMillis) {
    return getEndMillisByStart(node).tailMap(fromMillis).values().stream()
        .anyMatch(endMillis -> endMillis < toMillis);
  }

  /** Returns whether the last status of some worker process is in the half-open range. */
  boolean hasLastStatus(long fromMillis, long toMillis) {
    return statusMillisByStream.values().stream()
        .anyMatch(millis -> fromMillis <= millis && millis < toMillis);
  }

  private NavigableMap<Long, Long> getEndMillisByStart(String node) {
    return commitsByNode.computeIfAbsent(node, _ -> new TreeMap<>());
  }
}
