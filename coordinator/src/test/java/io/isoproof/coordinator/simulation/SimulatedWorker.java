package io.isoproof.coordinator.simulation;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.SweepKind;
import io.isoproof.run.log.ControlRecord.CountsRecorded;
import io.isoproof.workload.ActivityTracker;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.Rotation;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.shape.TransactionMix;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** A worker process. It reaches the database only while a majority of recorders accepts batches. */
final class SimulatedWorker extends SimulatedProcess {
  /** The status counts each recorded transaction of the workload this many times. */
  static final int TRANSACTIONS_PER_TICK = 20;

  /** Exceeds the number of keys in a simulated cluster. */
  static final int MAX_KEY_COUNT = 1_000;

  private static final String NO_LATENCIES =
      Histograms.encodeHistogram(new Histogram(Histograms.SIGNIFICANT_DIGITS));

  final int streamId;
  final SimulatedDatabase database;
  final KeyLayout keyLayout;
  final SimulatedRun run;

  /** The appends that the current task has attempted. */
  final List<MicroOperation> taskAppends = new ArrayList<>();

  /** The list lengths of the keys that the current task has confirmed. */
  final List<Integer> taskLengths = new ArrayList<>();

  /** The recorders reply, but acknowledge no batch. */
  boolean throttled;

  private final TransactionGenerator generator;
  private final Rotation rotation;
  private final int workerIndex;
  private final SplittableRandom random;
  private final Consumer<Object> output;
  private final List<CountsRecorded> unrecordedActivities = new ArrayList<>();
  private ActivityTracker activityTracker;
  private Long markerKey;
  private WorkerRequest task;
  private WorkerRequest completedTask;
  private TaskResult lastResult;
  private boolean hasReceivedRequest;
  private boolean stopping;
  private boolean closed;
  private long batchCount;
  private long okCount;
  private long workloadOkCount;
  private long failCount;
  private long sweptKeyCount;
  private long processCount;
  private long recordingMillis;
  private long nextStatusMillis;
  private long taskEndMillis;
  private Long slowProbeEndMillis;
  private final long startupEndMillis;
  private final long driverLoadMillis;

  SimulatedWorker(
      SimulatedMachine machine,
      SimulatedRun run,
      AgentRequest.StartWorker request,
      Consumer<Object> output) {
    super(machine, request.name());
    this.run = run;
    this.output = output;
    startupEndMillis = simulator.getNowMillis() + machine.workerStartupMillis;
    streamId = request.parameters().streamId();
    run.observeStream(streamId);
    int clusterIndex = request.parameters().clusterShare().clusterIndex();
    database = run.databases.get(clusterIndex);
    driverLoadMillis = database.driverLoadMillis;
    WorkerParameters parameters = request.parameters();
    keyLayout =
        new KeyLayout(
            parameters.workload(),
            parameters.totalWorkerCount(),
            clusterIndex,
            run.databases.size());
    generator = new TransactionGenerator(keyLayout, streamId);
    rotation = new Rotation(parameters.workload(), parameters.seed());
    workerIndex = parameters.firstWorkerIndex() - parameters.clusterShare().firstWorkerIndex();
    random = new SplittableRandom(simulator.drawInteger(0, 1 << 30));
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
  boolean stopProcess(Duration timeout) {
    if (isRunning() && timeout.isPositive()) {
      reportClosure();
    }
    return super.stopProcess(timeout);
  }

  private void reportClosure() {
    if (task == null) {
      closed = true;
      run.recorders.removeWriter(this);
      printStatus();
    }
  }

  @Override
  void receiveMessage(Object message) {
    WorkerRequest request = (WorkerRequest) message;
    run.beforeWorkerRequest.accept(this, request);
    if (request instanceof WorkerRequest.Stop) {
      stopping = task != null;
      run.observer.lateStopCount += completedTask == null ? 0 : 1;
    } else if (request instanceof WorkerRequest.Start
        ? !hasReceivedRequest
        : !request.equals(completedTask)) {
      if (!request.equals(task)) {
        taskEndMillis = simulator.getNowMillis() + computeReadMillis(request);
        taskAppends.clear();
        taskLengths.clear();
      }
      takeCounts();
      task = request;
      stopping = false;
      if (request instanceof WorkerRequest.Start start) {
        markerKey = start.markerKey();
        activityTracker = new ActivityTracker(start, machine::getClockMillis);
      }
    }
    hasReceivedRequest = true;
  }

  /** A task has the same share of the older keys as of the recent ones. */
  private int computeReadMillis(WorkerRequest request) {
    return request instanceof WorkerRequest.Read read
        ? read.reads().stream()
            .mapToInt(
                part ->
                    switch (part.keys()) {
                      case KeySelection.Recent recent -> run.sweepReadMillis / recent.shareCount();
                      case KeySelection.Older _ -> run.olderReadMillis;
                      default -> 0;
                    })
            .reduce(0, Math::max)
        : 0;
  }

  @Override
  void processTick() {
    if (simulator.getNowMillis() < startupEndMillis) {
      return;
    }
    if ((run.recorders.areWorkerStreamsClosed() || run.closedStreamIds.contains(streamId))
        && run.recorders.hasMajority(this)) {
      reportClosure();
      exitProcess(1);
      return;
    }
    if (task == null || (!throttled && run.recorders.acceptsBatches(this))) {
      recordingMillis = simulator.getNowMillis();
      if (task != null) {
        run.recorders.addBatch(this, ++batchCount);
        stopping |= task instanceof WorkerRequest.Start && run.recorders.announcesWorkloadEnd(this);
        recordActivities();
        continueTask();
      }
    }
    if (simulator.getNowMillis() >= nextStatusMillis) {
      printStatus();
    }
  }

  private void recordActivities() {
    run.history.activities.addAll(unrecordedActivities);
    unrecordedActivities.clear();
  }

  private boolean isDriverLoaded() {
    return simulator.getNowMillis() >= startupEndMillis + driverLoadMillis;
  }

  boolean isRunningWorkload() {
    return task instanceof WorkerRequest.Start;
  }

  private void continueTask() {
    if (run.nextProbeMillis > 0 && task instanceof WorkerRequest.AppendAndRead) {
      slowProbeEndMillis = simulator.getNowMillis() + run.nextProbeMillis;
      run.nextProbeMillis = 0;
    }
    if (slowProbeEndMillis != null) {
      if (simulator.getNowMillis() < slowProbeEndMillis) {
        return;
      }
      slowProbeEndMillis = null;
      runTransaction(List.of(generateAppend()), SweepKind.NONE);
    }
    TaskResult result = stopping ? null : attemptTask();
    if (result != null) {
      lastResult = result;
      completedTask = task;
    }
    if (result != null || stopping) {
      takeCounts();
      recordActivities(); // A process is idle only when its last counts are recorded.
      task = null;
      stopping = false;
      printStatus();
    }
  }

  /** Returns null unless the task is complete. */
  private TaskResult attemptTask() {
    if (!isDriverLoaded()) {
      return null;
    }
    if (simulator.getNowMillis() < taskEndMillis) {
      sweptKeyCount++;
      return null;
    }
    if (!(task instanceof WorkerRequest.Start)) {
      run.observer.observeSweepAttempt(this);
      return new SimulatedSweepTasks(this).attemptTask(task);
    }
    if (markerKey != null
        && runTransaction(List.of(generateAppendTo(markerKey)), SweepKind.NONE).outcome()
            == Outcome.OK) {
      markerKey = null;
    }
    long originMillis = ((WorkerRequest.Start) task).originClockMillis();
    TransactionMix mix = rotation.findTurn(machine.getClockMillis() - originMillis).mix();
    List<MicroOperation> operations = new ArrayList<>();
    generator
        .generateOperations(random, mix, workerIndex, run.history.invocationCounts)
        .forEach(operation -> operations.add(convertOperation(operation)));
    operations.add(mix.keySpaceIndex() == 0 ? generateAppend() : generateAppendIn(mix));
    SimulatedDatabase.Reply reply = database.executeTransaction(this, operations, true);
    recordTransaction(reply, SweepKind.NONE);
    countTransaction(operations, reply);
    if (reply.outcome() == Outcome.OK) {
      workloadOkCount += run.transactionWeight;
      notifyServingNodes();
      run.observer.observePlanCommit(this, activityTracker.readWorkloadMillis());
    }
    run.observeTransaction(database, reply.outcome() == Outcome.OK);
    return null;
  }

  private void countTransaction(List<MicroOperation> operations, SimulatedDatabase.Reply reply) {
    Transaction transaction =
        new Transaction(
            operations.stream().map(SimulatedWorker::restoreOperation).toList(),
            new Node(reply.nodeIndex(), run.getNodeName(database, reply.nodeIndex()), "", 0));
    for (int count = 0; count < run.transactionWeight; count++) {
      activityTracker.addTransaction(
          transaction,
          keyLayout.findShapeIndex(operations.getFirst().key()),
          ActivityTracker.Result.fromOutcome(reply.outcome(), false));
    }
  }

  private static io.isoproof.api.MicroOperation restoreOperation(MicroOperation operation) {
    return operation instanceof MicroOperation.Append append
        ? new io.isoproof.api.MicroOperation.Append(append.key(), append.value())
        : new io.isoproof.api.MicroOperation.Read(operation.key());
  }

  /** The process has a client for each node, which forwards its transactions to the primary. */
  private void notifyServingNodes() {
    for (int index = 0; index < database.nodeCount; index++) {
      SimulatedNode node = database.getNode(index);
      if (canReach(node) && node.isServing() && database.hasQuorum(index)) {
        node.observeCommit();
      }
    }
  }

  MicroOperation generateAppend() {
    return convertOperation(generator.generateAppend(random, run.history.invocationCounts));
  }

  private MicroOperation generateAppendIn(TransactionMix mix) {
    var appendMix = new TransactionMix(mix.keySpaceIndex(), 1, 1, 0, mix.liveKeyCount());
    return convertOperation(
        generator
            .generateOperations(random, appendMix, workerIndex, run.history.invocationCounts)
            .getFirst());
  }

  MicroOperation generateAppendTo(long key) {
    return convertOperation(generator.generateAppendTo(key));
  }

  private static MicroOperation convertOperation(io.isoproof.api.MicroOperation operation) {
    return operation instanceof io.isoproof.api.MicroOperation.Append append
        ? new MicroOperation.Append(append.key(), append.value())
        : new MicroOperation.Read(operation.key(), null);
  }

  /** Runs and records a transaction outside the workload, through an ordinary client. */
  SimulatedDatabase.Reply runTransaction(List<MicroOperation> operations, SweepKind sweepKind) {
    SimulatedDatabase.Reply reply = database.executeTransaction(this, operations, false);
    recordTransaction(reply, sweepKind);
    return reply;
  }

  void recordTransaction(SimulatedDatabase.Reply reply, SweepKind sweepKind) {
    run.history.addTransaction(this, sweepKind, reply, (processCount << 16) + streamId);
    boolean committed = reply.outcome() == Outcome.OK;
    processCount += reply.outcome() == Outcome.INDETERMINATE ? 1 : 0;
    okCount += committed ? TRANSACTIONS_PER_TICK : 0;
    failCount += committed ? 0 : TRANSACTIONS_PER_TICK;
    sweptKeyCount += committed && sweepKind != SweepKind.NONE ? reply.operations().size() : 0;
  }

  private boolean isRecordingStalled() {
    return simulator.getNowMillis() - recordingMillis > 1_000;
  }

  private void takeCounts() {
    if (isRunningWorkload()) {
      stopping |= activityTracker.hasDurationElapsed();
      activityTracker
          .takeCounts(batchCount > 0 && !isRecordingStalled())
          .ifPresent(counts -> unrecordedActivities.add(new CountsRecorded(streamId, counts)));
    }
  }

  private void printStatus() {
    nextStatusMillis = simulator.getNowMillis() + 1_000;
    WorkerStatus.Phase phase =
        switch (task) {
          case null -> closed ? WorkerStatus.Phase.CLOSED : WorkerStatus.Phase.IDLE;
          case WorkerRequest.Start _ -> WorkerStatus.Phase.RUNNING;
          default -> WorkerStatus.Phase.SWEEPING;
        };
    boolean stalled = isRecordingStalled();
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
            run.history.transactions.size(),
            NO_LATENCIES,
            NO_LATENCIES,
            null,
            stalled,
            /* majorityReplied= */ throttled || !stalled,
            workloadOkCount,
            machine.getClockMillis(),
            activityTracker == null ? 0 : activityTracker.readWorkloadMillis(),
            hasReceivedRequest,
            batchCount,
            isDriverLoaded() ? driverLoadMillis : null,
            !stopping && task instanceof WorkerRequest.Read read ? read.taskId() : null,
            WorkerStatus.Saturation.NONE);
    takeCounts();
    output.accept(status);
  }
}
