package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.workload.NodeCommits;
import io.isoproof.workload.WorkerStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps the start and end times of transactions that each node is known to have committed, on the
 * coordinator's clock. It has the last of each worker status. It also keeps how long each node
 * stayed down after an exit. Owned by the event loop.
 */
public final class NodeCommitTracker {
  /** No incarnation started between the event {@code eventId} and {@code untilMillis}. */
  record Downtime(long eventId, long untilMillis, boolean isOngoing) {}

  private record Source(int streamId, String node) {}

  private static final long RETENTION_MILLIS = 120_000;

  private final Map<String, NavigableMap<Long, Long>> commitsByNode = new HashMap<>();
  private final Map<String, Downtime> downtimesByNode = new HashMap<>();
  private final Map<Integer, Long> statusMillisByStream = new HashMap<>();

  /** The start of the last known commit, on the clock of the worker's machine. */
  private final Map<Source, Long> startMillisBySource = new HashMap<>();

  /** Must get every report: after a takeover, the first ones have the undelivered statuses. */
  public void processReport(AgentSession agent, CoordinatorRequest.Report report, long nowMillis) {
    long offsetMillis = nowMillis - report.clockMillis() - agent.getReportAgeMillis();
    long minOffsetMillis = offsetMillis - agent.getReportUncertaintyMillis();
    report.workerStatuses().forEach(status -> addStatus(status, minOffsetMillis, offsetMillis));
    report
        .status()
        .processes()
        .forEach(process -> updateDowntime(process, report.clockMillis() + minOffsetMillis));
  }

  private void updateDowntime(ProcessStatus process, long reportMillis) {
    if (process.state() == ProcessStatus.State.EXITED && !process.events().isEmpty()) {
      downtimesByNode.put(
          process.name(), new Downtime(process.events().getLast().id(), reportMillis, true));
    } else {
      downtimesByNode.computeIfPresent(
          process.name(), (_, last) -> new Downtime(last.eventId(), last.untilMillis(), false));
    }
  }

  /** Returns empty unless a report has shown the node down after the event {@code eventId}. */
  Optional<Downtime> findDowntime(String node, long eventId) {
    return Optional.ofNullable(downtimesByNode.get(node))
        .filter(downtime -> downtime.eventId() == eventId);
  }

  /** The offsets are the bounds of the coordinator's clock minus that of the worker's machine. */
  private void addStatus(WorkerStatus status, long minOffsetMillis, long maxOffsetMillis) {
    statusMillisByStream.merge(
        status.streamId(), status.clockMillis() + minOffsetMillis, Math::max);
    for (NodeCommits commits : status.nodeCommits()) {
      Source source = new Source(status.streamId(), commits.node());
      // A delayed repetition would date a commit later than it was.
      if (commits.lastStartMillis() <= startMillisBySource.getOrDefault(source, Long.MIN_VALUE)) {
        continue;
      }
      startMillisBySource.put(source, commits.lastStartMillis());
      NavigableMap<Long, Long> endByStart = getEndMillisByStart(commits.node());
      endByStart.merge(
          commits.lastStartMillis() + minOffsetMillis,
          commits.lastEndMillis() + maxOffsetMillis,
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
