package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.placement.PlacementPlanner;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.log.ControlRecord.WorkerAssigned;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps every worker process running: restarts one that exits, and moves one whose agent is away,
 * or that cannot start, record or commit on its machine. Owned by the event loop.
 */
public final class WorkerSupervisor {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  /** How long a process may fail to record while the coordinator can. */
  private static final long RECORDING_STALL_TIMEOUT_MILLIS = 5_000;

  private enum Mode {
    WAITING,
    INVOKING,
    STOPPED,
    /** The streams are about to be sealed, so no process is started any more. */
    CLOSED
  }

  private final RunContext context;
  private final ExitMonitor exitMonitor;
  private final RecorderSupervisor recorders;
  private final WorkloadMetrics metrics;
  private final List<WorkerSlot> processes = new ArrayList<>();
  private final NavigableMap<Integer, WorkerSlot> processesByStream = new TreeMap<>();
  private final NodeReaders readers;
  private final WorkerAgents agents;
  private final ReportBacklogs backlogs;
  private Mode mode;
  private long workloadStartMillis;
  private long invocationTotal;

  /**
   * Twice the shortest time in which a process has loaded its driver. A driver that takes longer
   * may be waiting for the database, so its process starts the workload, and max-outage counts the
   * rest.
   */
  private long driverTimeoutMillis;

  /** When the workload began on this coordinator's clock, by the least delayed status. */
  private long reportedStartMillis = Long.MAX_VALUE;

  WorkerSupervisor(
      RunContext context,
      ExitMonitor exitMonitor,
      RecorderSupervisor recorders,
      WorkloadMetrics metrics,
      List<WorkerAssigned> loggedAssignments) {
    this.context = context;
    this.exitMonitor = exitMonitor;
    this.recorders = recorders;
    this.metrics = metrics;
    agents = new WorkerAgents(context);
    backlogs = new ReportBacklogs(context);
    driverTimeoutMillis = context.getTimeouts().startup().toMillis();
    mode = context.log().canWorkersRecord() ? Mode.WAITING : Mode.CLOSED;
    for (String name : context.getConfiguration().listProcessNames(TargetRole.WORKER)) {
      processes.add(WorkerSlot.createWorker(context, processes.size(), name));
    }
    readers = new NodeReaders(context, this::startReader);
    List<WorkerSlot> slots = listAllSlots();
    for (WorkerAssigned assignment : loggedAssignments) {
      WorkerSlot process = slots.get(assignment.processIndex());
      metrics.addInheritedStream(process.getStreamId(), assignment.previousRecordedCount());
      metrics.addInheritedStream(assignment.streamId(), 0);
      process.inheritAssignment(assignment);
      processesByStream.put(assignment.streamId(), process);
    }
    context.fleet().addReportListener(this::processReport);
    context.loop().addPeriodicTask(RunContext.RECONCILE_PERIOD, this::startMissingProcesses);
  }

  private List<WorkerSlot> listAllSlots() {
    return Stream.concat(processes.stream(), readers.listSlots().stream()).toList();
  }

  public NodeReaders getReaders() {
    return readers;
  }

  List<WorkerSlot> getProcesses() {
    return processes;
  }

  /** Returns the highest run-wide invocation total that a process has reported. */
  public long getInvocationTotal() {
    return invocationTotal;
  }

  public double computeResponsiveFraction() {
    return processes.stream().filter(WorkerSlot::isResponsive).count() / (double) processes.size();
  }

  public boolean hasResponsiveMajority(int clusterIndex) {
    List<WorkerSlot> clusterProcesses = listClusterProcesses(clusterIndex);
    return 2 * clusterProcesses.stream().filter(WorkerSlot::isResponsive).count()
        > clusterProcesses.size();
  }

  /** Returns why a process has failed to start, if one has on every worker agent. */
  public Optional<String> findStartFailure() {
    return agents.findStartFailure();
  }

  public List<WorkerSlot> listClusterProcesses(int clusterIndex) {
    return context.getConfiguration().database().selectClusterPart(processes, clusterIndex);
  }

  private Stream<List<WorkerSlot>> streamClusters() {
    return IntStream.range(0, context.countClusters()).mapToObj(this::listClusterProcesses);
  }

  /** Returns whether every available process has recorded all of its completions. */
  public boolean areAllIdle() {
    return processes.stream().filter(WorkerSlot::isAvailable).allMatch(WorkerSlot::isIdle);
  }

  /**
   * Returns how long a predecessor's workload has run by the monotonic clocks of its workers, or 0
   * if none of them reports soon.
   */
  public long awaitWorkloadMillis() {
    context
        .loop()
        .runUntil(
            () -> mode == Mode.CLOSED || computeResponsiveFraction() == 1 || knowsWorkloadTime(),
            Duration.ofMillis(
                WorkerSlot.STALL_TIMEOUT_MILLIS + context.fleet().getReportDelayMillis()));
    return context.getClockMillis() - Math.min(reportedStartMillis, context.getClockMillis());
  }

  /**
   * Returns whether a process knows the workload's time, or each cluster has one that can run it.
   * No cluster waits for lost machines.
   */
  public boolean canResumeWorkload() {
    return mode == Mode.CLOSED
        || knowsWorkloadTime()
        || IntStream.range(0, context.countClusters())
            .allMatch(
                index ->
                    listClusterProcesses(index).stream().anyMatch(WorkerSlot::isResponsive)
                        || hasLostAllMachines(index));
  }

  /** Returns whether the cluster's processes are on lost machines, and no agent can take them. */
  public boolean hasLostAllMachines(int clusterIndex) {
    return listClusterProcesses(clusterIndex).stream().allMatch(WorkerSlot::hasLostMachine)
        && agents.listCandidates().isEmpty();
  }

  /** Returns whether a responsive process reports the time since the workload's start. */
  public boolean knowsWorkloadTime() {
    return processes.stream().anyMatch(WorkerSlot::knowsWorkloadTime);
  }

  public boolean isStreamResponsive(int streamId) {
    WorkerSlot process = processesByStream.get(streamId);
    return process != null && process.getStreamId() == streamId && process.isResponsive();
  }

  /** Includes the streams of earlier incarnations, which may still run. */
  public List<Integer> listUnresponsiveStreamIds() {
    return processesByStream.keySet().stream()
        .filter(streamId -> !isStreamResponsive(streamId))
        .toList();
  }

  /** Starts or continues a workload that has already run for {@code elapsedMillis}. */
  public void startWorkload(long elapsedMillis) {
    workloadStartMillis = context.getClockMillis() - elapsedMillis;
    mode = Mode.INVOKING;
    processes.forEach(WorkerSlot::resetLag);
    processes.stream()
        .filter(process -> process.isIdle() && isClusterStarted(process))
        .forEach(this::sendStart);
  }

  private void sendStart(WorkerSlot process) {
    if (!process.isLoadingDriver(driverTimeoutMillis)) {
      process.sendStart(workloadStartMillis);
    }
  }

  public void stopWorkload() {
    mode = mode == Mode.CLOSED ? mode : Mode.STOPPED;
    processes.forEach(process -> process.sendRequest(new WorkerRequest.Stop()));
  }

  public void stopProcesses() {
    mode = Mode.CLOSED;
    listAllSlots().forEach(process -> process.stopProcess(STOP_TIMEOUT));
  }

  /**
   * Moves the processes of each agent that is cut off from the recorders, if another can run them.
   *
   * @param isStallExpected tells by its name whether a process has another reason not to record
   */
  void moveCutOffProcesses(Predicate<String> isStallExpected) {
    for (WorkerSlot process : processes) {
      if (process.getRecordingStallMillis() > 0 && isStallExpected.test(process.getName())) {
        process.resetRecordingStall();
      } else if (mode != Mode.CLOSED
          && process.getRecordingStallMillis() > RECORDING_STALL_TIMEOUT_MILLIS) {
        process.resetRecordingStall();
        process.findAgentName().ifPresent(this::moveWorkersFromAgent);
      }
    }
  }

  private void moveWorkersFromAgent(String agent) {
    agents.addRecordingFailure(agent);
    if (!agents.listEligibleAgents().isEmpty()) {
      processes.stream()
          .filter(process -> process.findAgentName().filter(agent::equals).isPresent())
          .forEach(WorkerSlot::abandonAgent);
    }
  }

  /**
   * Moves a process that has committed nothing for {@code timeouts.agent}, once until it commits
   * again, because only its machine may lack a route to the nodes. Each call moves at most one in
   * each cluster.
   *
   * @param isClusterSettled tells by its index whether no fault explains a cluster's silence
   */
  void moveStalledProcesses(IntPredicate isClusterSettled) {
    for (int index = 0; index < context.countClusters(); index++) {
      List<WorkerSlot> clusterProcesses = listClusterProcesses(index);
      boolean expectsCommits =
          mode == Mode.INVOKING
              && context.clusters().isStarted(index)
              && isClusterSettled.test(index);
      List<WorkerSlot> stalled =
          clusterProcesses.stream()
              .filter(process -> process.pollCommitStall(expectsCommits))
              .toList();
      // If all are stalled, the database is the likely cause, so only one process tests that.
      stalled.stream()
          .limit(stalled.size() == clusterProcesses.size() ? 1 : stalled.size())
          .filter(WorkerSlot::tryAcquireMove)
          .findFirst()
          // max-outage counts only the time in which a process runs.
          .ifPresent(process -> moveProcess(process, WorkerSlot::retainIncarnation));
    }
  }

  /**
   * Restarts {@code process} on another machine, if possible one on which it has not run.
   *
   * @return false if no other machine can run workers
   */
  public boolean moveProcess(WorkerSlot process) {
    return moveProcess(process, moved -> moved.stopProcess(STOP_TIMEOUT));
  }

  private boolean moveProcess(WorkerSlot process, Consumer<WorkerSlot> beforeMove) {
    if (mode == Mode.CLOSED || process.isAwaitingLog()) {
      return mode != Mode.CLOSED;
    }
    List<AgentDescription> others = agents.listMoveTargets(process.findHost().orElse(""));
    List<AgentDescription> unused =
        others.stream().filter(agent -> !process.hasLeftHost(agent.host())).toList();
    Optional<AgentDescription> target =
        agents
            .createPlanner(unused.isEmpty() ? others : unused, processes)
            .placeProcess(Role.WORKER);
    target.ifPresent(
        agent -> {
          beforeMove.accept(process);
          process.abandonAgent();
          startProcess(process, agent.name());
          process.markMoved();
        });
    return target.isPresent();
  }

  private boolean isOnUnresponsiveAgent(WorkerSlot process) {
    return process.findAgentName().filter(context.fleet()::isAgentResponsive).isEmpty();
  }

  /**
   * Any process of a cluster can do its sweep's tasks, so they are replaced early only if none
   * responds.
   */
  private void replaceUnresponsiveProcesses(List<WorkerSlot> clusterProcesses) {
    if (clusterProcesses.stream().allMatch(this::isOnUnresponsiveAgent)
        && !agents.listEligibleAgents().isEmpty()) {
      clusterProcesses.forEach(WorkerSlot::abandonAgent);
    }
  }

  /** A silent process that resumed after the sweep would append to keys that no step reads. */
  private void killSilentProcesses() {
    for (WorkerSlot process : processes) {
      if (process.pollStatusTimeout() && mode == Mode.STOPPED) {
        process.stopProcess(Duration.ZERO);
      }
    }
  }

  /**
   * Replaces the processes that a stuck fault keeps suspended, if their cluster's sweep has no
   * other.
   *
   * @param hasStuckFault tests the name of a process
   */
  void replaceStuckProcesses(Predicate<String> hasStuckFault) {
    if (mode == Mode.STOPPED) {
      streamClusters()
          .filter(cluster -> cluster.stream().noneMatch(WorkerSlot::isResponsive))
          .flatMap(List::stream)
          .filter(
              process ->
                  process.hasState(ProcessStatus.State.PAUSED)
                      && hasStuckFault.test(process.getName()))
          .forEach(this::replaceProcess);
    }
  }

  private void replaceHungProcess(WorkerSlot process) {
    context.printMessage(process.getName() + " hangs at its start");
    replaceProcess(process);
  }

  private void replaceProcess(WorkerSlot process) {
    if (!moveProcess(process)) {
      process.stopProcess(Duration.ZERO);
    }
  }

  private void startMissingProcesses() {
    if (mode != Mode.CLOSED) {
      processes.stream().filter(WorkerSlot::pollStartTimeout).forEach(this::replaceHungProcess);
    }
    killSilentProcesses();
    if (mode == Mode.STOPPED) {
      streamClusters().forEach(this::replaceUnresponsiveProcesses);
    }
    List<WorkerSlot> missing =
        processes.stream()
            .filter(process -> mode != Mode.CLOSED && process.tryAcquireRestart())
            .toList();
    if (missing.isEmpty()) {
      return;
    }
    for (WorkerSlot process : missing) {
      if (process
              .findReadyAgent()
              .filter(agent -> agents.detectStartFailure(agent, process.getName()))
              .isPresent()
          && !agents.listEligibleAgents().isEmpty()) {
        process.abandonAgent();
      }
    }
    PlacementPlanner planner = agents.createPlanner(agents.listCandidates(), processes);
    for (WorkerSlot process : missing) {
      process
          .findAgentName()
          .or(() -> planner.placeProcess(Role.WORKER).map(AgentDescription::name))
          .ifPresent(agent -> startProcess(process, agent));
    }
  }

  private void startReader(WorkerSlot reader, String agent) {
    if (mode == Mode.STOPPED) {
      startProcess(reader, agent);
    }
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
    long backlogEndMillis = backlogs.recordReport(agent);
    for (WorkerStatus status : report.workerStatuses()) {
      if (status.phase() == WorkerStatus.Phase.CLOSED) {
        continue; // It is no sign of a responsive process.
      }
      invocationTotal = Math.max(invocationTotal, status.invocationTotal());
      if (status.workloadMillis() > 0) {
        reportedStartMillis =
            Math.min(reportedStartMillis, context.getClockMillis() - status.workloadMillis());
      }
      if (status.driverLoadMillis() != null) {
        driverTimeoutMillis = Math.min(driverTimeoutMillis, 2 * status.driverLoadMillis());
      }
      metrics.addStatus(status, context.getClockMillis());
      WorkerSlot process = processesByStream.get(status.streamId());
      if (process == null || !agent.isReady()) {
        continue;
      }
      boolean isAssignedAgent = process.findAgentName().filter(agent.getName()::equals).isPresent();
      if (isAssignedAgent && process.getStreamId() == status.streamId()) {
        process.updateStatus(status, backlogEndMillis);
        if (status.appendOkCount() > 0) {
          recorders.closeWorkerStreams(process.listOrphanedStreamIds());
        }
        enforceMode(process, status.phase());
        continue;
      }
      process.updateFormerStatus(status);
      if (isAssignedAgent
          ? context.getClockMillis() >= backlogEndMillis
              && !process.hasState(ProcessStatus.State.STOPPED)
          : mode != Mode.INVOKING || !process.isStreamRetained(status.streamId())) {
        // The process was replaced while its agent was unreachable or cut off. The request names
        // its replacement on the same agent too, so neither a delayed status nor one during a stop
        // may cause it.
        agent.postRequest(new AgentRequest.StopProcess(process.getName(), STOP_TIMEOUT));
      }
    }
  }

  private boolean isClusterStarted(WorkerSlot process) {
    return context.clusters().isStarted(process.getClusterIndex());
  }

  private void enforceMode(WorkerSlot process, WorkerStatus.Phase phase) {
    if (process.isReader() || !isClusterStarted(process)) {
      process.resetLag();
    } else if (mode == Mode.INVOKING && process.ignoresStart()) {
      process.stopProcess(STOP_TIMEOUT);
    } else if (mode == Mode.INVOKING && phase == WorkerStatus.Phase.IDLE) {
      sendStart(process);
    } else if (mode == Mode.STOPPED
        && (phase == WorkerStatus.Phase.RUNNING || process.isStartPending())) {
      process.sendRequest(new WorkerRequest.Stop());
    }
  }
}
