package io.isoproof.workload.worker;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Transaction;
import io.isoproof.history.batch.Completion;
import io.isoproof.recorder.StampClock;
import io.isoproof.workload.ActivityTracker;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.SecretRedactor;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.generator.UniqueNumbers;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** What the workers of one process share. Every member is thread-safe. */
final class WorkerContext {
  final WorkerParameters parameters;
  final Cluster cluster;
  final Duration timeout;
  final Database database;
  final SecretRedactor redactor;
  final StampClock clock;
  final OperationLog log;
  final ActivityRecorder activity;
  final KeyLayout keyLayout;
  final TransactionGenerator generator;
  final Watchdog watchdog;
  final WorkerMetrics metrics = new WorkerMetrics();
  private final AtomicLongArray processCounts;

  WorkerContext(
      WorkerConfiguration configuration,
      DatabasePlugin plugin,
      StampClock clock,
      OperationLog log) {
    parameters = configuration.parameters();
    cluster = configuration.cluster();
    this.clock = clock;
    this.log = log;
    activity = new ActivityRecorder(log);
    timeout = Duration.ofMillis(parameters.workload().timeoutMillis());
    database = DatabaseHandles.openDatabase(plugin, cluster);
    redactor = new SecretRedactor(plugin, configuration.cluster());
    keyLayout =
        new KeyLayout(
            parameters.workload(),
            parameters.totalWorkerCount(),
            parameters.clusterShare().clusterIndex(),
            parameters.clusterShare().clusterCount());
    generator = new TransactionGenerator(keyLayout, parameters.streamId());
    watchdog = new Watchdog(timeout.multipliedBy(2));
    processCounts = new AtomicLongArray(parameters.workerCount());
  }

  /**
   * Returns a process ID that is new in the run. As in Jepsen, the ID modulo the run's worker count
   * is {@code workerIndex}.
   */
  long allocateProcessId(int workerIndex) {
    long count = processCounts.getAndIncrement(workerIndex - parameters.firstWorkerIndex());
    return workerIndex
        + parameters.totalWorkerCount() * UniqueNumbers.encodeNumber(parameters.streamId(), count);
  }

  void recordCompletion(Invocation invocation, Completion completion) {
    log.addCompletion(invocation, completion);
    metrics.countTransaction(completion.outcome(), completion.timing().latencyMicros());
  }

  /**
   * Counts {@code transaction} toward coverage, unless it is the marker or follows the workload.
   */
  void countTransaction(
      Transaction transaction, ActivityTracker.Result result, @Nullable String error) {
    int shapeIndex = keyLayout.findShapeIndex(transaction.getOperations().getFirst().key());
    if (shapeIndex != KeyLayout.NO_SHAPE) {
      activity.countTransaction(transaction, shapeIndex, result, error);
    }
  }

  /** Returns a generator that depends only on the run's seed and on {@code processId}. */
  SplittableRandom createRandom(long processId) {
    return new SplittableRandom(new SplittableRandom(parameters.seed()).nextLong() + processId);
  }
}
