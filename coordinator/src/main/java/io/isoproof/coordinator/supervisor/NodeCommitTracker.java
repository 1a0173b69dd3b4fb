package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.workload.NodeCommits;
import io.isoproof.workload.WorkerStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Keeps the start times of transactions that committed through each node, on the coordinator's
 * clock. It has the first and the last of each worker status. Owned by the event loop.
 */
public final class NodeCommitTracker {
  private static final long RETENTION_MILLIS = 120_000;

  private final Map<String, NavigableSet<Long>> startMillisByNode = new HashMap<>();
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
      NavigableSet<Long> startMillis = getStartMillis(commits.node());
      startMillis.add(commits.firstStartMillis() + offsetMillis);
      startMillis.add(commits.lastStartMillis() + offsetMillis);
      startMillis.headSet(startMillis.last() - RETENTION_MILLIS).clear();
    }
  }

  /** Returns whether a commit started in the half-open range, which may be empty. */
  boolean hasCommit(String node, long fromMillis, long toMillis) {
    Long startMillis = getStartMillis(node).ceiling(fromMillis);
    return startMillis != null && startMillis < toMillis;
  }

  /** Returns whether the last status of some worker process is in the half-open range. */
  boolean hasLastStatus(long fromMillis, long toMillis) {
    return statusMillisByStream.values().stream()
        .anyMatch(millis -> fromMillis <= millis && millis < toMillis);
  }

  private NavigableSet<Long> getStartMillis(String node) {
    return startMillisByNode.computeIfAbsent(node, _ -> new TreeSet<>());
  }
}
