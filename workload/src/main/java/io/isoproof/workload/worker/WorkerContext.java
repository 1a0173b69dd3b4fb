package io.isoproof.workload.worker;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Transaction;
import io.isoproof.history.batch.Completion;
import io.isoproof.recorder.StampClock;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.NodeCommitTimes;
import io.isoproof.workload.NodeCommits;
import io.isoproof.workload.SecretRedactor;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.generator.KeySpace;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.generator.UniqueNumbers;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/** What the workers of one process share. Every member is thread-safe. */
final class WorkerContext {
  final WorkerParameters parameters;
  final Cluster cluster;
  final Duration timeout;
  final Database database;
  final SecretRedactor redactor;
  final StampClock clock;
  final OperationLog log;
  final KeySpace keySpace;
  final TransactionGenerator generator;
  final Watchdog watchdog;
  final WorkerMetrics metrics = new WorkerMetrics();
  final NodeCommitTimes commitTimes = new NodeCommitTimes();
  private final AtomicLongArray processCounts;
  private final Runnable firstCommitListener;

  /**
   * {@code firstCommitListener} runs after a node's first commit after a gap, and must not block.
   */
  WorkerContext(
      WorkerConfiguration configuration,
      DatabasePlugin plugin,
      StampClock clock,
      OperationLog log,
      Runnable firstCommitListener) {
    this.firstCommitListener = firstCommitListener;
    parameters = configuration.parameters();
    cluster = configuration.cluster();
    this.clock = clock;
    this.log = log;
    timeout = Duration.ofMillis(parameters.workload().timeoutMillis());
    database = DatabaseHandles.openDatabase(plugin, cluster);
    redactor = new SecretRedactor(plugin, configuration.cluster());
    keySpace =
        new KeySpace(
            parameters.workload(),
            parameters.totalWorkerCount(),
            parameters.clusterShare().clusterIndex(),
            parameters.clusterShare().clusterCount());
    generator = new TransactionGenerator(parameters.workload(), keySpace, parameters.streamId());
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

  /** Notes that {@code transaction} of the workload has just committed, if its node is known. */
  void recordCommit(Transaction transaction, long latencyMicros) {
    // A driver may fail over from the assigned node without a call of setNode.
    if (transaction.hasExplicitNode() || cluster.nodes().size() == 1) {
      String node = transaction.getNode().name();
      long endMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      long startMillis = endMillis - TimeUnit.MICROSECONDS.toMillis(latencyMicros);
      if (commitTimes.addCommit(new NodeCommits(node, startMillis, endMillis))) {
        firstCommitListener.run();
      }
    }
  }

  /** Returns a generator that depends only on the run's seed and on {@code processId}. */
  SplittableRandom createRandom(long processId) {
    return new SplittableRandom(new SplittableRandom(parameters.seed()).nextLong() + processId);
  }
}
