package io.isoproof.benchmarks.overhead;

import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerParameters;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.worker.WorkerProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;

/**
 * Measures the unlimited rate of the standard workload, repeatedly on one cluster. Each measurement
 * has new streams, and continues the key rotation of the previous one. Owned by one thread.
 */
final class RateMeter {
  static final int WORKER_COUNT = 400;
  private static final int STREAM_COUNT = 4;
  private static final Duration WARM_UP = Duration.ofMillis(300);

  /** Transactions a second, and the fraction of them that committed. */
  record Measurement(double rate, double commitFraction) {}

  private final DatabasePlugin plugin;
  private final Cluster cluster;
  private final RecorderGroup recorders;
  private long invocationTotal;
  private int nextStreamId;

  RateMeter(DatabasePlugin plugin, Cluster cluster, RecorderGroup recorders) {
    this.plugin = plugin;
    this.cluster = cluster;
    this.recorders = recorders;
  }

  /** Runs the workload for a warm-up and for {@code duration}. */
  Measurement measureRate(HistorySink sink, int lookahead, Duration duration)
      throws InterruptedException, ExecutionException {
    long totalOffset = invocationTotal - sink.getInvocationCount();
    Map<Integer, WorkerStatus> statuses = new ConcurrentHashMap<>();
    List<WorkerProcess> processes = new ArrayList<>();
    try {
      for (int index = 0; index < STREAM_COUNT; index++) {
        int streamId = nextStreamId++;
        processes.add(
            new WorkerProcess(
                createConfiguration(streamId, index, lookahead),
                plugin,
                (clock, listener) -> sink.openWriter(streamId, clock, listener, totalOffset),
                status -> statuses.put(streamId, status)));
      }
      double rate = runWorkload(processes, sink, duration);
      invocationTotal = totalOffset + sink.getInvocationCount();
      return new Measurement(
          rate,
          statuses.values().stream().mapToDouble(WorkerStatus::okCount).sum()
              / statuses.values().stream().mapToDouble(WorkerStatus::countTransactions).sum());
    } finally {
      processes.forEach(WorkerProcess::close);
    }
  }

  /** Returns invocations a second. A worker invokes one transaction for each that it completes. */
  private static double runWorkload(
      List<WorkerProcess> processes, HistorySink sink, Duration duration)
      throws InterruptedException, ExecutionException {
    processes.forEach(process -> process.submitRequest(new WorkerRequest.Start(0)));
    Thread.sleep(WARM_UP);
    long startNanos = System.nanoTime();
    long startCount = sink.getInvocationCount();
    Thread.sleep(duration);
    double rate = (sink.getInvocationCount() - startCount) * 1e9 / (System.nanoTime() - startNanos);
    processes.forEach(process -> process.submitRequest(new WorkerRequest.Exit()));
    for (WorkerProcess process : processes) {
      process.awaitTermination();
    }
    return rate;
  }

  private WorkerConfiguration createConfiguration(int streamId, int index, int lookahead) {
    int workersPerStream = WORKER_COUNT / STREAM_COUNT;
    return new WorkerConfiguration(
        plugin.getName(),
        List.of(),
        cluster,
        recorders,
        0,
        new WorkerParameters(
            streamId,
            index,
            WORKER_COUNT / workersPerStream,
            index * workersPerStream,
            workersPerStream,
            WORKER_COUNT,
            0,
            1,
            WorkloadOptions.createStandard(WORKER_COUNT).withLookahead(lookahead),
            ClockFault.NONE));
  }
}
