package io.isoproof.coordinator.simulation;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.history.digest.RangeDigest;
import io.isoproof.run.log.ControlRecord.ActivityRecorded;
import io.isoproof.workload.ActivityTracker;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.generator.KeySpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** A worker process. It reaches the database only while a majority of recorders accepts batches. */
final class SimulatedWorker extends SimulatedProcess {
  static final int TRANSACTIONS_PER_TICK = 20;
  private static final String NO_LATENCIES =
      Histograms.encodeHistogram(new Histogram(Histograms.SIGNIFICANT_DIGITS));

  private final SimulatedRun run;
  private final int streamId;
  private final SimulatedDatabase database;
  private final long firstKey;
  private final Consumer<Object> output;
  private final List<ActivityRecorded> unrecordedActivities = new ArrayList<>();
  private ActivityTracker activityTracker;
  private WorkerRequest task;
  private WorkerRequest completedTask;
  private TaskResult lastResult;
  private boolean hasReceivedRequest;
  private boolean stopping;
  private long okCount;
  private long workloadOkCount;
  private long failCount;
  private long sweptKeyCount;
  private long recordingMillis;
  private long nextStatusMillis;

  SimulatedWorker(
      SimulatedMachine machine,
      SimulatedRun run,
      AgentRequest.StartWorker request,
      Consumer<Object> output) {
    super(machine, request.name());
    this.run = run;
    this.output = output;
    streamId = request.parameters().streamId();
    run.observeStream(streamId);
    int clusterIndex = request.parameters().clusterShare().clusterIndex();
    database = run.databases.get(clusterIndex);
    firstKey = KeySpace.computeFirstKey(clusterIndex);
  }

  @Override
  boolean usesPipes() {
    return true;
  }

  @Override
  boolean canReach(SimulatedProcess other) {
    return super.canReach(other)
        && !(other instanceof SimulatedRecorders.RecorderProcess
            && (machine.workersCutOff || run.getHost(machine).cutsFromRecorders(name)));
  }

  @Override
  void receiveMessage(Object message) {
    WorkerRequest request = (WorkerRequest) message;
    if (request instanceof WorkerRequest.Stop) {
      stopping = task instanceof WorkerRequest.Start || task instanceof WorkerRequest.Probe;
    } else if (request instanceof WorkerRequest.Start
        ? !hasReceivedRequest
        : !request.equals(completedTask)) {
      task = request;
      stopping = false;
      if (request instanceof WorkerRequest.Start start) {
        activityTracker = new ActivityTracker(start, simulator.getNowMillis());
      }
    }
    hasReceivedRequest = true;
  }

  @Override
  void processTick() {
    if (run.recorders.areWorkerStreamsClosed() && run.recorders.hasMajority(this)) {
      exitProcess(1);
      return;
    }
    if (task == null || run.recorders.acceptsBatches(this)) {
      recordingMillis = simulator.getNowMillis();
      if (task != null) {
        run.recorders.addBatch();
        run.history.activities.addAll(unrecordedActivities);
        unrecordedActivities.clear();
        continueTask();
      }
    }
    if (simulator.getNowMillis() >= nextStatusMillis) {
      printStatus();
    }
  }

  private void continueTask() {
    TaskResult result = stopping ? null : attemptTask();
    if (result != null) {
      lastResult = result;
      completedTask = task;
    }
    if (result != null || stopping) {
      task = null;
      stopping = false;
      printStatus();
    }
  }

  /** Returns null unless the task is complete. */
  private TaskResult attemptTask() {
    return switch (task) {
      case WorkerRequest.Start _ -> {
        run.observeTransactions(runTransactions(true));
        yield null;
      }
      case WorkerRequest.Probe probe ->
          runTransactions(false) ? TaskResult.of(probe.taskId()) : null;
      case WorkerRequest.Sweep sweep -> simulator.drawBoolean(0.5) ? sweepKeys(sweep) : null;
      case WorkerRequest.ReadRanges ranges -> TaskResult.of(ranges.taskId());
      case WorkerRequest.Reread reread ->
          TaskResult.of(
              reread.taskId(),
              reread.keys().stream()
                  .map(key -> readLength(reread.nodeIndex(), Math.toIntExact(key - firstKey)))
                  .toList());
      case WorkerRequest.Confirm confirm ->
          database.findPrimary(this) < 0
              ? null
              : TaskResult.of(
                  confirm.taskId(),
                  confirm.keys().stream()
                      .map(key -> confirmKey(Math.toIntExact(key - firstKey)))
                      .toList());
      default -> throw new AssertionError(task + " is not a task");
    };
  }

  private boolean runTransactions(boolean isWorkload) {
    int key = simulator.drawInteger(0, SimulatedDatabase.KEY_COUNT - 1);
    boolean committed = database.commitAppend(this, key, isWorkload) != TaskResult.UNREAD;
    okCount += committed ? TRANSACTIONS_PER_TICK : 0;
    workloadOkCount += committed && isWorkload ? TRANSACTIONS_PER_TICK : 0;
    failCount += committed ? 0 : TRANSACTIONS_PER_TICK;
    return committed;
  }

  private TaskResult sweepKeys(WorkerRequest.Sweep sweep) {
    Map<Integer, Long> keyCountsByNode = new TreeMap<>();
    for (int key = sweep.shareIndex();
        key < SimulatedDatabase.KEY_COUNT;
        key += sweep.shareCount()) {
      for (int nodeIndex : sweep.nodeIndexes()) {
        if (readLength(nodeIndex, key) != TaskResult.UNREAD) {
          keyCountsByNode.merge(nodeIndex, 1L, Long::sum);
        }
      }
    }
    List<Integer> unreadNodes =
        sweep.nodeIndexes().stream()
            .filter(index -> run.database.pinsReads && !keyCountsByNode.containsKey(index))
            .toList();
    return keyCountsByNode.isEmpty() && !sweep.retry()
        ? null
        : new TaskResult(
            sweep.taskId(),
            List.of(),
            keyCountsByNode,
            unreadNodes,
            sweep.undigestibleKeys() == null
                ? List.of()
                : List.of(
                    new RangeDigest(
                        sweep.shareIndex(),
                        sweep.nodeIndexes().getFirst(),
                        0,
                        run.hasMismatchedDigests ? 1 : 0)));
  }

  private int readLength(int nodeIndex, int key) {
    int length = database.readLength(this, nodeIndex, key);
    if (length != TaskResult.UNREAD) {
      sweptKeyCount++;
      run.history.addSweepRead(nodeIndex, firstKey + key, length);
    }
    return length;
  }

  private int confirmKey(int key) {
    int length = database.commitAppend(this, key, false);
    run.history.addConfirmation(firstKey + key, length);
    return length;
  }

  private void printStatus() {
    nextStatusMillis = simulator.getNowMillis() + 1_000;
    WorkerStatus.Phase phase =
        switch (task) {
          case null -> WorkerStatus.Phase.IDLE;
          case WorkerRequest.Start _ -> WorkerStatus.Phase.RUNNING;
          case WorkerRequest.Probe _ -> WorkerStatus.Phase.PROBING;
          default -> WorkerStatus.Phase.SWEEPING;
        };
    boolean stalled = simulator.getNowMillis() - recordingMillis > 1_000;
    long recordedCount = okCount + failCount;
    WorkerStatus status =
        new WorkerStatus(
            streamId,
            phase,
            lastResult,
            okCount,
            failCount,
            0,
            recordedCount,
            sweptKeyCount,
            recordedCount,
            NO_LATENCIES,
            NO_LATENCIES,
            null,
            stalled,
            workloadOkCount,
            simulator.getNowMillis());
    if (activityTracker != null) {
      stopping |= activityTracker.isOverdue(status);
      activityTracker
          .addStatus(status, status.okCount())
          .ifPresent(
              activity -> unrecordedActivities.add(new ActivityRecorded(streamId, activity)));
    }
    output.accept(status);
  }
}
