package io.isoproof.coordinator.run;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.run.log.ControlRecord.WorkerAssigned;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Keeps every worker process running: restarts one that exits, and moves one whose agent is lost.
 * Owned by the event loop.
 */
final class WorkerSupervisor {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private enum Mode {
    WAITING,
    INVOKING,
    STOPPED,
    /** The streams are about to be sealed, so no process is started any more. */
    CLOSED
  }

  private final RunContext context;
  private final ExitMonitor exitMonitor;
  private final WorkloadMetrics metrics;
  private final List<WorkerSlot> processes = new ArrayList<>();
  private final NavigableMap<Integer, WorkerSlot> processesByStream = new TreeMap<>();
  private Mode mode = Mode.WAITING;
  private long invocationTotal;

  WorkerSupervisor(
      RunContext context,
      ExitMonitor exitMonitor,
      WorkloadMetrics metrics,
      List<WorkerAssigned> loggedAssignments) {
    this.context = context;
    this.exitMonitor = exitMonitor;
    this.metrics = metrics;
    for (String name : context.getConfiguration().listProcessNames(TargetRole.WORKER)) {
      processes.add(new WorkerSlot(context, processes.size(), name));
    }
    for (WorkerAssigned assignment : loggedAssignments) {
      WorkerSlot process = processes.get(assignment.processIndex());
      metrics.addInheritedStream(process.getStreamId(), assignment.previousRecordedCount());
      metrics.addInheritedStream(assignment.streamId(), 0);
      process.applyAssignment(assignment);
      processesByStream.put(assignment.streamId(), process);
    }
    context.fleet().addReportListener(this::processReport);
    context.loop().addPeriodicTask(RunContext.RECONCILE_PERIOD, this::startMissingProcesses);
  }

  List<WorkerSlot> getProcesses() {
    return processes;
  }

  /** Returns the highest run-wide invocation total that a process has reported. */
  long getInvocationTotal() {
    return invocationTotal;
  }

  double computeResponsiveFraction() {
    return processes.stream().filter(WorkerSlot::isResponsive).count() / (double) processes.size();
  }

  /** Returns whether every process that responds has recorded all of its completions. */
  boolean areAllIdle() {
    return processes.stream().filter(WorkerSlot::isResponsive).allMatch(WorkerSlot::isIdle);
  }

  void startWorkload() {
    mode = Mode.INVOKING;
    processes.forEach(WorkerSlot::resetLag);
    processes.stream().filter(WorkerSlot::isIdle).forEach(WorkerSlot::sendStart);
  }

  void stopWorkload() {
    mode = Mode.STOPPED;
    processes.forEach(process -> process.sendRequest(new WorkerRequest.Stop()));
  }

  void stopProcesses() {
    mode = Mode.CLOSED;
    processes.forEach(
        process ->
            process
                .findReadyAgent()
                .ifPresent(
                    agent ->
                        agent.postRequest(
                            new AgentRequest.StopProcess(process.getName(), STOP_TIMEOUT))));
  }

  private void startMissingProcesses() {
    List<WorkerSlot> missing =
        processes.stream()
            .filter(process -> mode != Mode.CLOSED && process.tryAcquireRestart())
            .toList();
    if (missing.isEmpty()) {
      return;
    }
    PlacementPlanner planner = createPlanner();
    for (WorkerSlot process : missing) {
      process
          .findAgentName()
          .or(() -> planner.placeProcess(Role.WORKER).map(AgentDescription::name))
          .ifPresent(agent -> startProcess(process, agent));
    }
  }

  private PlacementPlanner createPlanner() {
    PlacementPlanner planner =
        new PlacementPlanner(
            context.getConfiguration(),
            context.fleet().listReadyAgents().stream().map(AgentSession::getDescription).toList());
    planner.addPlacement(context.getPlacement());
    processes.forEach(
        process -> process.findAgentName().ifPresent(agent -> planner.addLoad(agent, Role.WORKER)));
    return planner;
  }

  private void startProcess(WorkerSlot process, String agent) {
    int streamId = processesByStream.isEmpty() ? 0 : processesByStream.lastKey() + 1;
    processesByStream.put(streamId, process);
    if (process.getStreamId() >= 0) {
      context.printMessage("restarting " + process.getName() + " on " + agent);
    }
    process.startIncarnation(
        new WorkerAssigned(
            context.getWallTimeMillis(),
            process.getIndex(),
            streamId,
            agent,
            metrics.getRecordedCount(process.getStreamId())),
        exitMonitor);
  }

  private void processReport(AgentSession agent, CoordinatorRequest.Report report) {
    for (WorkerStatus status : report.workerStatuses()) {
      invocationTotal = Math.max(invocationTotal, status.invocationTotal());
      metrics.addStatus(status, context.getClockMillis());
      WorkerSlot process = processesByStream.get(status.streamId());
      if (process == null || !agent.isReady()) {
        continue;
      }
      if (process.findAgentName().filter(agent.getName()::equals).isPresent()) {
        process.updateStatus(status);
        enforceMode(process, status.phase());
      } else {
        // The process was replaced while its agent was unreachable.
        agent.postRequest(new AgentRequest.StopProcess(process.getName(), STOP_TIMEOUT));
      }
    }
  }

  private void enforceMode(WorkerSlot process, WorkerStatus.Phase phase) {
    if (mode == Mode.INVOKING && phase == WorkerStatus.Phase.IDLE) {
      process.sendStart();
    } else if (mode == Mode.STOPPED && phase == WorkerStatus.Phase.RUNNING) {
      process.sendRequest(new WorkerRequest.Stop());
    }
  }
}
