package io.isoproof.workload.worker;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.recorder.StampClock;
import io.isoproof.workload.SecretRedactor;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.generator.KeySpace;
import io.isoproof.workload.generator.TransactionGenerator;
import io.isoproof.workload.generator.UniqueNumbers;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;

/** What the workers of one process share. Every member is thread-safe. */
final class WorkerContext {
  /** For opening and for closing the {@link Database}, neither of which waits for a node. */
  private static final Duration DATABASE_TIMEOUT = Duration.ofSeconds(30);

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
    timeout = Duration.ofMillis(parameters.workload().timeoutMillis());
    database = callWithTimeout("openDatabase", () -> plugin.openDatabase(configuration.cluster()));
    redactor = new SecretRedactor(plugin, configuration.cluster());
    keySpace = new KeySpace(parameters.workload(), parameters.totalWorkerCount());
    generator = new TransactionGenerator(parameters.workload(), keySpace, parameters.streamId());
    watchdog = new Watchdog(timeout.multipliedBy(2));
    processCounts = new AtomicLongArray(parameters.workerCount());
  }

  void closeDatabase() {
    callWithTimeout(
        "close",
        () -> {
          database.close();
          return database;
        });
  }

  /** A hung call fails the process, so that it is restarted. */
  private static Database callWithTimeout(String methodName, Supplier<Database> call) {
    try {
      return CompletableFuture.supplyAsync(call, task -> Thread.ofPlatform().daemon().start(task))
          .orTimeout(DATABASE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      throw new IllegalStateException("the plugin's " + methodName + " failed: " + e.getCause(), e);
    }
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

  /** Returns a generator that depends only on the run's seed and on {@code processId}. */
  SplittableRandom createRandom(long processId) {
    return new SplittableRandom(new SplittableRandom(parameters.seed()).nextLong() + processId);
  }
}
