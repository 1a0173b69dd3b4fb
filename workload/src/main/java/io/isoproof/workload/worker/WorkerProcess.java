package io.isoproof.workload.worker;

import io.isoproof.api.DatabasePlugin;
import io.isoproof.history.Outcome;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerCounts;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a worker process: runs the requested tasks and reports status. Thread-safe.
 */
public final class WorkerProcess implements AutoCloseable {
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  /** Exceeds the interval between clock samples, and the delay of a slow recorder's reply. */
  private static final Duration CLOCK_SAMPLE_DELAY = Duration.ofMillis(75);

  /** How long an exit waits for a majority of recorders, beyond the running transactions. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final AlignedTimer timer = new AlignedTimer(termination::completeExceptionally);
  private final TaskQueue tasks = new TaskQueue();
  private final Consumer<WorkerStatus> statusListener;
  private final WorkerContext context;
  private final SaturationMonitor saturationMonitor;
  private final int majoritySize;
  private @Nullable Long driverLoadMillis;
  private boolean hasReportedStatus;
  private boolean closedWhileIdle;

  /** Starts the process's threads. It is idle until the first request. */
  public WorkerProcess(
      WorkerConfiguration configuration,
      DatabasePlugin plugin,
      BiFunction<StampClock, StreamWriter.Listener, StreamWriter> writerFactory,
      Consumer<WorkerStatus> statusListener) {
    this.statusListener = statusListener;
    majoritySize = Quorums.getMajoritySize(configuration.recorders().addresses().size());
    WorkerParameters parameters = configuration.parameters();
    saturationMonitor = new SaturationMonitor(parameters.workerCount());
    StampClock clock = new StampClock(parameters.clockFault());
    Duration flushInterval =
        Collections.max(
            List.of(
                FlushPolicy.computeInterval(
                    parameters.processCount(), LookaheadRange.getMinimum(parameters.workload())),
                FlushPolicy.computePacedInterval(
                    parameters.totalWorkerCount(), parameters.totalRate())));
    OperationLog log =
        new OperationLog(
            parameters.streamId(),
            flushInterval,
            countSampledRecorders(configuration),
            listener -> writerFactory.apply(clock, listener),
            termination::completeExceptionally);
    context = new WorkerContext(configuration, plugin, clock, log);
    Thread.ofPlatform().name("driver").daemon().start(this::loadDriver);
    timer.schedulePeriodically(log::flushOperations, this::getFlushIntervalNanos);
    timer.schedulePeriodically(log::flushClockSamples, FlushPolicy.CLOCK_SAMPLE_INTERVAL);
    timer.schedulePeriodically(context.watchdog::interruptOverdueCalls, MAINTENANCE_INTERVAL);
    timer.schedulePeriodically(this::recordCounts, Duration.ofMillis(WorkerCounts.INTERVAL_MILLIS));
    timer.schedulePeriodically(this::reportStatus, STATUS_INTERVAL);
    Thread.ofPlatform()
        .name("tasks")
        .daemon()
        .uncaughtExceptionHandler((_, error) -> termination.completeExceptionally(error))
        .start(this::runTasks);
  }

  public void submitRequest(WorkerRequest request) {
    tasks.submitRequest(request);
    if (request instanceof WorkerRequest.Exit) {
      Duration timeout = EXIT_TIMEOUT.plus(context.timeout.multipliedBy(2));
      var _ = termination.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /**
   * Blocks until an exit was requested and every completion is recorded.
   *
   * @throws ExecutionException if the stream was fenced, a worker failed or the exit timed out
   */
  public void awaitTermination() throws InterruptedException, ExecutionException {
    termination.get();
  }

  @Override
  public void close() {
    timer.close();
    context.log.close();
    reportClosure();
    DatabaseHandles.closeDatabase(context.database);
  }

  /**
   * A large run samples the clocks of the first majority only. Every majority overlaps it, so a
   * process that records always has a sampled clock.
   */
  private int countSampledRecorders(WorkerConfiguration configuration) {
    return configuration.createRelayPlan().usesRelays()
        ? majoritySize
        : configuration.recorders().addresses().size();
  }

  private long getFlushIntervalNanos() {
    return Math.max(
        context.log.getFlushIntervalNanos(),
        tasks.getPhase() == WorkerStatus.Phase.SWEEPING ? FlushPolicy.SWEEP_INTERVAL.toNanos() : 0);
  }

  private void loadDriver() {
    long startMillis = readClockMillis();
    try {
      context.database.loadDriver(context.parameters.workerCount());
    } catch (Exception _) {
      // If the failure persists, openClient reports it.
    } finally {
      finishDriverLoad(readClockMillis() - startMillis);
    }
  }

  private synchronized void finishDriverLoad(long durationMillis) {
    driverLoadMillis = durationMillis;
    if (hasReportedStatus) {
      reportStatus(); // The coordinator delays the Start request until this status.
    }
  }

  private void runTasks() {
    try {
      for (TaskQueue.Task task = tasks.awaitTask(); task != null; task = tasks.awaitTask()) {
        TaskResult result = runTask(task);
        if (task.getRequest() instanceof WorkerRequest.Read) {
          // No verdict on durability needs a measured end of these transactions.
          context.log.awaitAllRecorded();
        } else {
          recordClockSamples();
        }
        tasks.finishTask(result);
        reportStatus();
      }
      termination.complete(true);
    } catch (InterruptedException e) {
      termination.completeExceptionally(e);
    }
  }

  /**
   * The first round trip separates earlier transactions from later ones in real time, and the
   * second records it.
   */
  private void recordClockSamples() throws InterruptedException {
    awaitClockSample();
    awaitClockSample();
  }

  private void awaitClockSample() throws InterruptedException {
    Thread.sleep(CLOCK_SAMPLE_DELAY);
    context.log.awaitAllRecorded();
  }

  private @Nullable TaskResult runTask(TaskQueue.Task task) throws InterruptedException {
    return switch (task.getRequest()) {
      case WorkerRequest.Read read -> {
        if (read.reads().stream().anyMatch(part -> !(part.keys() instanceof KeySelection.Listed))) {
          awaitClockSample();
        }
        yield ReadTask.readKeys(context, read, task::isCancelled);
      }
      case WorkerRequest.AppendAndRead(long taskId, List<Long> keys, _) when keys.isEmpty() -> {
        WriteProbes.commitAppend(context, task::isCancelled);
        yield TaskResult.of(taskId);
      }
      case WorkerRequest.AppendAndRead confirmation -> {
        recordClockSamples();
        yield WriteProbes.confirmKeys(context, confirmation, task::isCancelled);
      }
      case WorkerRequest.Start start -> {
        context.activity.startCounting(start);
        runWorkload(start, () -> task.isCancelled() || context.log.hasWorkloadEnded());
        context.activity.stopCounting();
        yield null;
      }
      default -> throw new IllegalArgumentException(task.getRequest() + " is not a task");
    };
  }

  private void runWorkload(WorkerRequest.Start start, BooleanSupplier isCancelled)
      throws InterruptedException {
    Thread markerThread =
        Thread.ofPlatform()
            .name("marker")
            .daemon()
            .start(() -> commitMarker(start.markerKey(), isCancelled));
    Thread samplingThread = saturationMonitor.startSampling(context.log::getWaitingCount);
    try (var _ =
        new CarrierThreads(
            context.database.getCarrierThreadCount(context.parameters.workerCount()))) {
      Worker.runWorkers(context, start, isCancelled);
    } finally {
      samplingThread.interrupt();
    }
    markerThread.join();
  }

  private void commitMarker(@Nullable Long markerKey, BooleanSupplier isCancelled) {
    try {
      if (markerKey != null) {
        WriteProbes.commitMarker(context, markerKey, isCancelled);
      }
    } catch (InterruptedException | RuntimeException e) {
      termination.completeExceptionally(e);
    }
  }

  private void recordCounts() {
    context.activity.recordCounts();
    if (context.activity.hasDurationElapsed()) {
      tasks.cancelTasks(WorkerStatus.Phase.RUNNING);
    }
  }

  static long readClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Without this status, the coordinator cannot prove that the recorders have all operations. */
  private synchronized void reportClosure() {
    if (tasks.getPhase() == WorkerStatus.Phase.IDLE) {
      closedWhileIdle = true;
      reportStatus();
    }
  }

  private synchronized void reportStatus() {
    WorkerMetrics metrics = context.metrics;
    // Read before the phase, so that a request in between does not look like an ignored one.
    boolean hasReceivedRequest = tasks.hasReceivedRequest();
    WorkerStatus status =
        new WorkerStatus(
            context.parameters.streamId(),
            closedWhileIdle ? WorkerStatus.Phase.CLOSED : tasks.getPhase(),
            tasks.getLastResult(),
            metrics.getCount(Outcome.OK),
            metrics.getCount(Outcome.FAIL),
            metrics.getCount(Outcome.INDETERMINATE),
            context.log.getRecordedCompletionCount(),
            metrics.getSweptKeyCount(),
            context.log.getInvocationTotal(),
            Histograms.encodeHistogram(metrics.takeLatencies()),
            Histograms.encodeHistogram(context.log.takeStatistics().latencyMicros()),
            metrics.takeLastError(),
            context.log.pollStall(),
            context.log.pollMajorityReply(majoritySize),
            metrics.getAppendOkCount(),
            readClockMillis(),
            context.activity.readWorkloadMillis(),
            hasReceivedRequest,
            context.log.getRecordedBatchCount(),
            driverLoadMillis,
            tasks.findPendingTaskId(),
            saturationMonitor.takeSaturation());
    hasReportedStatus = true;
    statusListener.accept(status);
  }
}
