package io.isoproof.coordinator.supervisor;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.workload.ClusterShare;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.generator.KeyLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One share of the workers, across the processes that run it in turn. Owned by the event loop. */
public final class WorkerSlot {
  /** A process prints a status each second. One that is silent for this long gets no task. */
  private static final long STATUS_TIMEOUT_MILLIS = 10_000;

  /**
   * Two status periods and a margin. After this long without progress, a task also goes to another
   * process.
   */
  public static final long STALL_TIMEOUT_MILLIS = 2_500;

  /** Three incarnations, each with twice the time of the last, fit in {@code timeouts.startup}. */
  private static final int STARTUP_TIMEOUT_DIVISOR = 8;

  /** An idle JVM uses less than this percentage of a core, and one that starts uses more. */
  private static final int MIN_STARTING_CPU_PERCENT = 1;

  /** Keeps four cores busy, although each request waits for the node. */
  private static final int MAX_READER_SESSION_COUNT = 8;

  private final RunContext context;
  private final int index;
  private final String name;
  private final int firstWorkerIndex;
  private final int workerCount;
  private final double targetRate;
  private final ClusterShare clusterShare;
  private final boolean isReader;
  private final Throttle restartThrottle;
  private final Throttle resendThrottle;
  private final Set<String> formerHosts = new HashSet<>();
  private final List<Integer> formerStreamIds = new ArrayList<>();
  private final Set<Integer> orphanedStreamIds = new HashSet<>();

  /** When each former incarnation last reported that it runs the workload, if it still did. */
  private final Map<Integer, Long> runningMillisByFormerStream = new HashMap<>();

  private @Nullable String agentName;
  private @Nullable WorkerStatus status;
  private @Nullable WorkerRequest lastRequest;
  private long statusMillis;
  private long firstStatusMillis;
  private long statusDeadlineMillis = Long.MAX_VALUE;

  /** Whether this coordinator has started the incarnation, and has no status of it yet. */
  private boolean isStarting;

  /** Whether this coordinator has sent {@link WorkerRequest.Start} to the incarnation. */
  private boolean hasSentStart;

  /** When the process last printed a status, or had a known reason not to. */
  private long silenceStartMillis;

  /** The process's CPU time when that last showed progress. */
  private long progressCpuMillis;

  /** How many incarnations in a row have missed their start timeout. */
  private int startTimeoutCount;

  private long progressMillis;
  private long sweptKeyCount;

  /** When the process last recorded, or had a known reason not to. */
  private long recordingMillis;

  /** The process's monotonic clock minus the coordinator's, by the least delayed status. */
  private long clockOffsetMillis;

  /** From when a status is not as delayed as the process's first one may have been. */
  private long firstBacklogEndMillis;

  /** When the process last committed, or had a known reason not to. */
  private long commitMillis;

  /** Whether an orphaned incarnation may still run this slot's share of the rate. */
  private boolean mayOrphanRun;

  /** The stream of a former incarnation that is to run until a later one runs the workload. */
  private OptionalInt retainedStreamId = OptionalInt.empty();

  private boolean failedSinceCommit;
  private boolean movedSinceCommit;
  private int streamId = -1;
  private boolean awaitingLog;
  private boolean moved;

  /** The time at which the target rate would have reached this slot's transaction count. */
  private double scheduleMillis;

  private WorkerSlot(
      RunContext context,
      int index,
      String name,
      int firstWorkerIndex,
      int workerCount,
      ClusterShare clusterShare,
      boolean isReader) {
    this.context = context;
    restartThrottle = context.createThrottle(RunContext.RESTART_INTERVAL);
    resendThrottle = context.createThrottle(Duration.ofSeconds(2));
    silenceStartMillis = context.getClockMillis();
    this.index = index;
    this.name = name;
    this.firstWorkerIndex = firstWorkerIndex;
    this.workerCount = workerCount;
    this.clusterShare = clusterShare;
    this.isReader = isReader;
    TestConfiguration.WorkloadSection workload = context.getConfiguration().workload();
    targetRate = workload.rate() * workerCount / workload.workerCount();
  }

  static WorkerSlot createWorker(RunContext context, int index, String name) {
    TestConfiguration.WorkloadSection workload = context.getConfiguration().workload();
    int firstIndex = (int) ((long) workload.workerCount() * index / workload.processCount());
    int endIndex = (int) (workload.workerCount() * (index + 1L) / workload.processCount());
    ClusterShare share = context.getConfiguration().computeClusterShare(index);
    return new WorkerSlot(context, index, name, firstIndex, endIndex - firstIndex, share, false);
  }

  /** Creates one of the {@link NodeReaders}. It opens no more clients than its node had workers. */
  static WorkerSlot createReader(
      RunContext context, int index, String nodeName, int clusterIndex, int nodeCount) {
    ClusterShare cluster =
        ClusterShare.divideWorkers(
            context.getConfiguration().workload().workerCount(),
            clusterIndex,
            context.countClusters());
    int firstIndex = cluster.firstWorkerIndex();
    int sessionCount = Math.clamp(cluster.workerCount() / nodeCount, 1, MAX_READER_SESSION_COUNT);
    ClusterShare share =
        new ClusterShare(clusterIndex, cluster.clusterCount(), firstIndex, sessionCount);
    return new WorkerSlot(
        context, index, "reader-" + nodeName, firstIndex, sessionCount, share, true);
  }

  boolean isReader() {
    return isReader;
  }

  boolean isAwaitingFirstStatus() {
    return isStarting;
  }

  /** Returns the keys that its processes have read for the sweep since they first reported. */
  public long getSweptKeyCount() {
    return sweptKeyCount;
  }

  int getIndex() {
    return index;
  }

  int getClusterIndex() {
    return clusterShare.clusterIndex();
  }

  String getName() {
    return name;
  }

  public int getStreamId() {
    return streamId;
  }

  /**
   * Returns the streams of the earlier incarnations. One on an unreachable machine may still run.
   */
  public List<Integer> listFormerStreamIds() {
    return List.copyOf(formerStreamIds);
  }

  /** Returns the former streams whose processes may run where no request can stop them. */
  Set<Integer> listOrphanedStreamIds() {
    return Set.copyOf(orphanedStreamIds);
  }

  /** Returns the assigned agent, unless it is away. */
  Optional<String> findAgentName() {
    return Optional.ofNullable(agentName).filter(agent -> !context.isAgentAway(agent));
  }

  /** Returns the host of the assigned agent. */
  public Optional<String> findHost() {
    return Optional.ofNullable(agentName)
        .flatMap(context.fleet()::findAgent)
        .map(agent -> agent.getDescription().host());
  }

  /** Returns whether the process is on a lost machine, or on none. */
  boolean hasLostMachine() {
    return agentName == null || context.isMachineLost(agentName);
  }

  boolean hasLeftHost(String host) {
    return formerHosts.contains(host);
  }

  boolean isAwaitingLog() {
    return awaitingLog;
  }

  Optional<AgentSession> findReadyAgent() {
    return Optional.ofNullable(agentName).flatMap(context.fleet()::findReadyAgent);
  }

  /**
   * Applies a predecessor's {@code assignment}. A process that it has moved away from may still
   * run.
   */
  void inheritAssignment(ControlRecord.WorkerAssigned assignment) {
    if (agentName != null && !agentName.equals(assignment.agent())) {
      orphanedStreamIds.add(streamId);
    }
    applyAssignment(assignment);
  }

  private void applyAssignment(ControlRecord.WorkerAssigned assignment) {
    if (streamId >= 0) {
      formerStreamIds.add(streamId);
    }
    agentName = assignment.agent();
    streamId = assignment.streamId();
    status = null;
    lastRequest = null;
    hasSentStart = false;
    moved = false;
    silenceStartMillis = context.getClockMillis();
  }

  /** Returns whether a new incarnation is needed and due. */
  boolean tryAcquireRestart() {
    return !awaitingLog
        && (findAgentName().isEmpty()
            || findReadyAgent().filter(agent -> agent.needsStart(name)).isPresent())
        && restartThrottle.tryAcquire();
  }

  /** Logs {@code assignment} first, so that no later coordinator reuses its stream ID. */
  void startIncarnation(ControlRecord.WorkerAssigned assignment, ExitMonitor exitMonitor) {
    if (agentName != null
        && context.isAgentAway(agentName)
        && !context.machines().isSilent(agentName)) {
      orphanedStreamIds.add(streamId);
      mayOrphanRun = true;
    }
    applyAssignment(assignment);
    isStarting = true;
    awaitingLog = true;
    context
        .log()
        .appendRecord(
            assignment,
            () -> {
              awaitingLog = false;
              findReadyAgent()
                  .ifPresent(agent -> exitMonitor.startProcess(agent, createStartRequest()));
            });
  }

  private AgentRequest.StartWorker createStartRequest() {
    TestConfiguration.WorkloadSection workload = context.getConfiguration().workload();
    // A partition of workers drops packets to the recorders, and a relay would bypass it.
    boolean usesRelays = !isReader && !context.getConfiguration().faults().partitionsWorkers();
    return new AgentRequest.StartWorker(
        name,
        new WorkerParameters(
            streamId,
            usesRelays ? index : 0,
            usesRelays ? workload.processCount() : 1,
            firstWorkerIndex,
            workerCount,
            workload.workerCount(),
            workload.rate(),
            context.getConfiguration().seed(),
            workload.options(),
            context.getConfiguration().recording().getClockFault(name),
            clusterShare),
        isReader);
  }

  /** Applies {@code newStatus}, which may be old if it arrives before {@code backlogEndMillis}. */
  void updateStatus(WorkerStatus newStatus, long backlogEndMillis) {
    if (status == null) {
      firstBacklogEndMillis = backlogEndMillis;
      firstStatusMillis = context.getClockMillis();
    }
    statusMillis = context.getClockMillis();
    silenceStartMillis = statusMillis;
    startTimeoutCount = 0;
    isStarting = false;
    long offsetMillis = newStatus.clockMillis() - statusMillis;
    clockOffsetMillis = status == null ? offsetMillis : Math.max(clockOffsetMillis, offsetMillis);
    if (status == null
        || newStatus.okCount() + newStatus.sweptKeyCount()
            > status.okCount() + status.sweptKeyCount()) {
      progressMillis = statusMillis;
    }
    sweptKeyCount += status == null ? 0 : newStatus.sweptKeyCount() - status.sweptKeyCount();
    if (status != null && newStatus.appendOkCount() > status.appendOkCount()) {
      commitMillis = statusMillis;
      movedSinceCommit = false;
      failedSinceCommit = false;
    } else if (status != null) {
      failedSinceCommit |=
          newStatus.lastError() != null
              || newStatus.countTransactions() - newStatus.okCount()
                  > status.countTransactions() - status.okCount();
    }
    if (status == null || !newStatus.recordingStalled() || newStatus.majorityReplied()) {
      resetRecordingStall();
    }
    if (newStatus.phase() != WorkerStatus.Phase.IDLE) {
      retainedStreamId = OptionalInt.empty();
    }
    if (mayOrphanRun) {
      resetLag(); // Catching up would exceed the target rate.
      mayOrphanRun = newStatus.appendOkCount() == 0;
    } else if (targetRate > 0) {
      long count =
          newStatus.countTransactions() - (status == null ? 0 : status.countTransactions());
      scheduleMillis = Math.min((double) statusMillis, scheduleMillis + 1_000 * count / targetRate);
    }
    status = newStatus;
  }

  /**
   * Returns whether the process has been able to record, and has failed to commit, for too long.
   */
  boolean pollCommitStall(boolean expectsCommits) {
    if (!expectsCommits || !canRecord()) {
      commitMillis = context.getClockMillis();
    }
    return failedSinceCommit
        && statusMillis - commitMillis > context.getTimeouts().agent().toMillis();
  }

  /**
   * Returns whether the process runs or is being launched, but has been silent and idle for too
   * long before its first status or before its cluster's start. Each successor gets twice the time,
   * because it may only be slow.
   */
  boolean pollStartTimeout() {
    long nowMillis = context.getClockMillis();
    boolean isLaunching = isLaunchPending();
    long timeoutMillis =
        Math.max(
            context.getTimeouts().agent().toMillis(),
            isLaunching ? 0 : context.getTimeouts().startup().toMillis() / STARTUP_TIMEOUT_DIVISOR);
    if (pollCpuProgress(timeoutMillis)
        || agentName == null
        || !(isLaunching || context.fleet().isProcessRunning(agentName, name))
        || (status != null && context.clusters().isStarted(getClusterIndex()))) {
      silenceStartMillis = nowMillis;
    } else if (nowMillis - silenceStartMillis > timeoutMillis << startTimeoutCount) {
      silenceStartMillis = nowMillis;
      startTimeoutCount++;
      return true;
    }
    return false;
  }

  /**
   * Returns whether the process has used more CPU time than an idle one does in {@code
   * timeoutMillis}, as it does if it only shares its cores with many others. One that has used
   * {@code timeoutMillis} in all is in an endless loop.
   */
  private boolean pollCpuProgress(long timeoutMillis) {
    long cpuMillis =
        findReadyAgent()
            .flatMap(agent -> agent.findProcess(name))
            .map(ProcessStatus::cpuMillis)
            .orElse(progressCpuMillis);
    progressCpuMillis = Math.min(progressCpuMillis, cpuMillis); // A new incarnation starts at 0.
    if (100 * (cpuMillis - progressCpuMillis) < MIN_STARTING_CPU_PERCENT * timeoutMillis) {
      return false;
    }
    progressCpuMillis = cpuMillis;
    return cpuMillis < timeoutMillis;
  }

  /** A local run has no other machine, and a second request would wait for the same disk. */
  private boolean isLaunchPending() {
    return context.host().getManifest().usesFleet()
        && findReadyAgent()
            .filter(
                agent ->
                    agent.isLaunching(name) && context.fleet().isAgentResponsive(agent.getName()))
            .isPresent();
  }

  /** Keeps the current incarnation running during a move, so that the load has no gap. */
  void retainIncarnation() {
    retainedStreamId = OptionalInt.of(streamId);
    runningMillisByFormerStream.put(streamId, statusMillis);
    mayOrphanRun = true;
  }

  void updateFormerStatus(WorkerStatus formerStatus) {
    if (formerStatus.phase() == WorkerStatus.Phase.RUNNING && !formerStatus.recordingStalled()) {
      runningMillisByFormerStream.put(formerStatus.streamId(), context.getClockMillis());
    } else {
      runningMillisByFormerStream.remove(formerStatus.streamId());
    }
  }

  /** Returns whether a former incarnation has recently reported that it runs the workload. */
  public boolean hasRunningFormerIncarnation() {
    return runningMillisByFormerStream.values().stream().anyMatch(this::isRecent);
  }

  boolean isStreamRetained(int formerStreamId) {
    return retainedStreamId.equals(OptionalInt.of(formerStreamId));
  }

  void markMoved() {
    moved = true;
  }

  /** Returns whether a move has stopped a working process, and its successor is still starting. */
  public boolean isMoving() {
    return moved && status == null && startTimeoutCount == 0 && findAgentName().isPresent();
  }

  /** Permits one move between two commits. */
  boolean tryAcquireMove() {
    boolean permitted = !movedSinceCommit;
    movedSinceCommit = true;
    return permitted;
  }

  void resetRecordingStall() {
    recordingMillis = context.getClockMillis();
  }

  /** Returns for how long the process has reported that a batch waits and no majority replies. */
  long getRecordingStallMillis() {
    return isResponsive() ? statusMillis - recordingMillis : 0;
  }

  /** Makes the next incarnation start on any agent. The current one is stopped when it reports. */
  void abandonAgent() {
    findHost().ifPresent(formerHosts::add);
    agentName = null;
    status = null;
  }

  void resetLag() {
    scheduleMillis = context.getClockMillis();
  }

  /** Returns whether the process is loading its driver, for less than {@code timeoutMillis}. */
  boolean isLoadingDriver(long timeoutMillis) {
    return status != null
        && status.driverLoadMillis() == null
        && statusMillis - firstStatusMillis < timeoutMillis;
  }

  /**
   * Starts the workload, including the transactions that earlier incarnations did not run. Does
   * nothing while every status may have been delayed, because the process would keep an origin that
   * is too early by that delay.
   */
  void sendStart(long workloadStartMillis) {
    if (statusMillis < firstBacklogEndMillis) {
      return;
    }
    long nowMillis = context.getClockMillis();
    hasSentStart = true;
    sendRequest(
        new WorkerRequest.Start(
            nowMillis - (long) scheduleMillis,
            workloadStartMillis + clockOffsetMillis,
            context.getConfiguration().duration().toMillis(),
            context.getConfiguration().durability()
                    && firstWorkerIndex == clusterShare.firstWorkerIndex()
                ? KeyLayout.computeMarkerKey(getClusterIndex(), context.run().runId())
                : null));
  }

  /**
   * Returns whether the process is idle before the workload's end, and ignores {@link #sendStart},
   * as it does once a coordinator has stopped it, even one that could not log that.
   */
  boolean ignoresStart() {
    return status != null
        && isIdle()
        && status.workloadMillis() < context.getConfiguration().duration().toMillis()
        && status.hasReceivedRequest();
  }

  /** Returns when the process last committed a transaction or swept a key. */
  public long getProgressMillis() {
    return progressMillis;
  }

  boolean isResponsive() {
    return status != null
        && context.getClockMillis() - statusMillis < STATUS_TIMEOUT_MILLIS
        && agentName != null
        && context.fleet().isProcessRunning(agentName, name);
  }

  /** Returns whether the process may have got a request, and its status is overdue. */
  public boolean isStatusOverdue() {
    return !isStarting && !hasRecentStatus();
  }

  /** Returns whether the process has stopped printing, although its agent reports that it runs. */
  public boolean isSilent() {
    return isStatusOverdue()
        && agentName != null
        // A coordinator that gets no report at all counts every agent as responsive.
        && context.fleet().measureAbsenceMillis(agentName)
            < STALL_TIMEOUT_MILLIS + context.fleet().getReportDelayMillis()
        && context.fleet().isProcessRunning(agentName, name);
  }

  /**
   * Returns whether the process has been silent for {@code STATUS_TIMEOUT_MILLIS}. The time in
   * which a fault suspends it, or its agent does not report, does not count.
   */
  boolean pollStatusTimeout() {
    long nowMillis = context.getClockMillis();
    statusDeadlineMillis =
        isSilent()
            ? Math.min(
                statusDeadlineMillis, nowMillis + STATUS_TIMEOUT_MILLIS - STALL_TIMEOUT_MILLIS)
            : Long.MAX_VALUE;
    return nowMillis >= statusDeadlineMillis;
  }

  /** Returns whether the assigned agent reports {@code state}. */
  boolean hasState(ProcessStatus.State state) {
    return findReadyAgent()
        .flatMap(agent -> agent.findProcess(name))
        .filter(process -> process.state() == state)
        .isPresent();
  }

  void stopProcess(Duration timeout) {
    status = null;
    findReadyAgent()
        .ifPresent(agent -> agent.postRequest(new AgentRequest.StopProcess(name, timeout)));
  }

  public boolean isRecordingStalled() {
    return status != null && status.recordingStalled();
  }

  boolean canRecord() {
    return isResponsive() && !isRecordingStalled();
  }

  /** Returns whether the process can record, and has not been silent for the stall timeout. */
  public boolean isAvailable() {
    return canRecord() && hasRecentStatus();
  }

  private boolean hasRecentStatus() {
    return status != null && isRecent(statusMillis);
  }

  private boolean isRecent(long reportMillis) {
    return context.getClockMillis() - reportMillis
        < STALL_TIMEOUT_MILLIS + context.fleet().getReportDelayMillis();
  }

  boolean knowsWorkloadTime() {
    return status != null && status.workloadMillis() > 0 && isResponsive();
  }

  /** Returns whether the process has reported that it is idle, and no start may follow that. */
  public boolean isIdle() {
    return status != null && status.phase() == WorkerStatus.Phase.IDLE && !isStartPending();
  }

  /** Returns whether the last status predates the arrival of a start that has been sent. */
  boolean isStartPending() {
    return hasSentStart && status != null && !status.hasReceivedRequest();
  }

  public Optional<TaskResult> findResult(long taskId) {
    return Optional.ofNullable(status)
        .filter(last -> last.hasCompletedTask(taskId))
        .map(WorkerStatus::lastResult);
  }

  /**
   * Sends {@code request} at once if it is new. Repeated calls resend it at intervals, but for a
   * read that the process is running, because that has the digests of a whole run.
   */
  public void sendRequest(WorkerRequest request) {
    if (!request.equals(lastRequest)) {
      lastRequest = request;
      resendThrottle.resetInterval();
    } else if (request instanceof WorkerRequest.Read read
        && status != null
        && Objects.equals(status.pendingTaskId(), read.taskId())) {
      return;
    }
    findReadyAgent()
        .filter(_ -> resendThrottle.tryAcquire())
        .ifPresent(agent -> agent.postRequest(new AgentRequest.SendToWorker(name, request)));
  }
}
