package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ControlRecord.WorkerAssigned;
import io.isoproof.workload.WorkerStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Tracks how many batches of each worker stream are recorded, without relying on the disk of a
 * restarted recorder. A running process reports its length, and so does one that exits while idle.
 * After any other exit, an active majority of the recorders bounds it. Owned by the event loop.
 */
final class RecordedLengthTracker {
  /** The process of one stream, as of its last status. */
  private record Writer(String agent, long recordedLength, long statusDeadlineMillis) {}

  private final RunContext context;
  private final ReportBacklogs backlogs;
  private final Set<String> workerAgents = new HashSet<>();
  private final Map<Integer, Writer> writersByStream = new HashMap<>();
  private final Map<Integer, Long> finalLengthsByStream = new HashMap<>();

  RecordedLengthTracker(RunContext context) {
    this.context = context;
    backlogs = new ReportBacklogs(context);
    context.fleet().addReportListener(this::processReport);
  }

  /** Adds the streams of earlier coordinators. A later one records no operation before a status. */
  void addAssignments(List<WorkerAssigned> assignments) {
    assignments.forEach(
        assignment ->
            writersByStream.putIfAbsent(
                assignment.streamId(), new Writer(assignment.agent(), 0, Long.MIN_VALUE)));
  }

  /**
   * Returns a consumer of lengths that an active majority reports after this call, if any process
   * has exited. One reading can include a batch that is then lost unrecorded, so the minimum
   * counts.
   */
  Optional<Consumer<Map<Integer, Long>>> prepareReading() {
    Map<Integer, Writer> exitedWriters = new HashMap<>(writersByStream);
    exitedWriters.values().removeIf(this::isReporting);
    Map<String, Long> reportingCountsByAgent =
        writersByStream.values().stream()
            .filter(this::isReporting)
            .collect(Collectors.groupingBy(Writer::agent, Collectors.counting()));
    exitedWriters
        .values()
        .removeIf(
            writer ->
                mayHaveSilentProcess(
                    writer.agent(), reportingCountsByAgent.getOrDefault(writer.agent(), 0L)));
    Consumer<Map<Integer, Long>> consumer =
        lengths ->
            exitedWriters.forEach(
                (stream, writer) -> {
                  if (writer.equals(writersByStream.get(stream))) {
                    finalLengthsByStream.merge(stream, lengths.getOrDefault(stream, 0L), Math::min);
                  }
                });
    return exitedWriters.isEmpty() ? Optional.empty() : Optional.of(consumer);
  }

  /** Returns lengths that cover every recorded batch of the workers, if all of them are known. */
  Optional<Map<Integer, Long>> findRecordedLengths() {
    // A successor may have started further processes on an agent that does not report.
    if (context.log().getEpoch() == 0
        || !workerAgents.stream().allMatch(context.fleet()::isAgentResponsive)) {
      return Optional.empty();
    }
    Map<Integer, Long> lengths = new HashMap<>(finalLengthsByStream);
    writersByStream.forEach(
        (stream, writer) -> {
          if (isReporting(writer)) {
            lengths.put(stream, writer.recordedLength());
          }
        });
    return lengths.size() == writersByStream.size() ? Optional.of(lengths) : Optional.empty();
  }

  private void processReport(AgentSession agent, CoordinatorRequest.Report report) {
    if (agent.getDescription().roles().contains(Role.WORKER)) {
      workerAgents.add(agent.getName());
    }
    long nowMillis = context.getClockMillis();
    long statusDeadlineMillis =
        nowMillis < backlogs.recordReport(agent)
            ? nowMillis
            : nowMillis + WorkerSlot.STALL_TIMEOUT_MILLIS + context.fleet().getReportDelayMillis();
    for (WorkerStatus status : report.workerStatuses()) {
      boolean closed = status.phase() == WorkerStatus.Phase.CLOSED;
      writersByStream.put(
          status.streamId(),
          new Writer(
              agent.getName(),
              status.recordedBatchCount(),
              closed ? Long.MIN_VALUE : statusDeadlineMillis));
      if (closed) {
        finalLengthsByStream.put(status.streamId(), status.recordedBatchCount());
      } else {
        finalLengthsByStream.remove(status.streamId());
      }
    }
  }

  private boolean isReporting(Writer writer) {
    return context.getClockMillis() < writer.statusDeadlineMillis();
  }

  /**
   * Returns whether {@code agentName} may have more than {@code reportingCount} worker processes.
   */
  private boolean mayHaveSilentProcess(String agentName, long reportingCount) {
    return !context.fleet().isAgentResponsive(agentName)
        || context.fleet().findAgent(agentName).orElseThrow().getProcesses().stream()
                .filter(process -> process.role() == Role.WORKER)
                .map(ProcessStatus::state)
                .filter(
                    state ->
                        state == ProcessStatus.State.RUNNING || state == ProcessStatus.State.PAUSED)
                .count()
            > reportingCount;
  }
}
