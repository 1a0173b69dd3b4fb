package io.isoproof.benchmarks.overhead;

import static java.util.Objects.requireNonNull;

import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.worker.WorkerProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the unlimited rate of the standard workload, repeatedly on one cluster. Each measurement
 * has new streams, and continues the key rotation of the previous one. Owned by one thread.
 */
final class RateMeter {
  private static final int STREAM_COUNT = 4;
  private static final int WORKERS_PER_STREAM = 100;
  private static final int WARM_UP_SECONDS = 2;
  private static final long STATUS_TIMEOUT_SECONDS = 60;

  private final DatabasePlugin plugin;
  private final Cluster cluster;
  private final RecorderGroup recorders;
  private final AtomicLong recordedTotal = new AtomicLong();
  private final AtomicLong discardedTotal = new AtomicLong();
  private int nextStreamId;

  /** Adds {@code offset} to the invocation totals that {@code target} receives. */
  private record OffsetListener(StreamWriter.Listener target, long offset)
      implements StreamWriter.Listener {
    @Override
    public void onAcknowledged(long batchCount, long invocationTotal) {
      target.onAcknowledged(batchCount, invocationTotal + offset);
    }

    @Override
    public void onRoundTrip(RoundTrip roundTrip) {
      target.onRoundTrip(roundTrip);
    }

    @Override
    public void onFailed(RecordingException exception) {
      target.onFailed(exception);
    }
  }

  RateMeter(DatabasePlugin plugin, Cluster cluster, RecorderGroup recorders) {
    this.plugin = plugin;
    this.cluster = cluster;
    this.recorders = recorders;
  }

  /** Returns transactions a second over {@code seconds}, after a warm-up. */
  double measureRate(boolean recording, int seconds)
      throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newFixedThreadPool(STREAM_COUNT)) {
      List<Future<Double>> rates = new ArrayList<>();
      for (int index = 0; index < STREAM_COUNT; index++) {
        WorkerConfiguration configuration = createConfiguration(nextStreamId++, index);
        rates.add(executor.submit(() -> measureStreamRate(configuration, recording, seconds)));
      }
      double totalRate = 0;
      for (Future<Double> rate : rates) {
        totalRate += rate.get();
      }
      return totalRate;
    }
  }

  private WorkerConfiguration createConfiguration(int streamId, int index) {
    int totalWorkerCount = STREAM_COUNT * WORKERS_PER_STREAM;
    return new WorkerConfiguration(
        plugin.getName(),
        List.of(),
        cluster,
        recorders,
        streamId,
        index * WORKERS_PER_STREAM,
        WORKERS_PER_STREAM,
        totalWorkerCount,
        0,
        1,
        WorkloadOptions.createStandard(totalWorkerCount),
        ClockFault.NONE);
  }

  private double measureStreamRate(
      WorkerConfiguration configuration, boolean recording, int seconds)
      throws InterruptedException, ExecutionException {
    BlockingQueue<WorkerStatus> statuses = new LinkedBlockingQueue<>();
    try (WorkerProcess workers =
        new WorkerProcess(
            configuration,
            plugin,
            (clock, listener) -> openWriter(recording, configuration.streamId(), clock, listener),
            statuses::add)) {
      workers.submitRequest(new WorkerRequest.Start(0));
      awaitFirstCommit(statuses);
      WorkerStatus first = awaitStatus(statuses, WARM_UP_SECONDS);
      long startNanos = System.nanoTime();
      WorkerStatus last = awaitStatus(statuses, seconds);
      long elapsedNanos = System.nanoTime() - startNanos;
      // Keeps the load on until the other streams have ended their measurements.
      long invocationTotal = awaitStatus(statuses, 1).invocationTotal();
      if (recording) {
        recordedTotal.accumulateAndGet(invocationTotal - discardedTotal.get(), Math::max);
      }
      workers.submitRequest(new WorkerRequest.Exit());
      workers.awaitTermination();
      return (last.countTransactions() - first.countTransactions()) * 1e9 / elapsedNanos;
    }
  }

  private StreamWriter openWriter(
      boolean recording, int streamId, StampClock clock, StreamWriter.Listener listener) {
    return recording
        ? StreamWriter.open(
            recorders, streamId, clock, new OffsetListener(listener, discardedTotal.get()))
        : new DiscardingWriter(new OffsetListener(listener, recordedTotal.get()), discardedTotal);
  }

  private static void awaitFirstCommit(BlockingQueue<WorkerStatus> statuses)
      throws InterruptedException {
    for (int second = 0; takeStatus(statuses).okCount() == 0; second++) {
      if (second == STATUS_TIMEOUT_SECONDS) {
        throw new IllegalStateException("No transaction committed within " + second + " s");
      }
    }
  }

  /** Returns the status that arrives in {@code seconds}. */
  private static WorkerStatus awaitStatus(BlockingQueue<WorkerStatus> statuses, int seconds)
      throws InterruptedException {
    for (int second = 1; second < seconds; second++) {
      takeStatus(statuses);
    }
    return takeStatus(statuses);
  }

  private static WorkerStatus takeStatus(BlockingQueue<WorkerStatus> statuses)
      throws InterruptedException {
    return requireNonNull(
        statuses.poll(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS), "the workers printed no status");
  }
}
