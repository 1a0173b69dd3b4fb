package io.isoproof.workload;

import io.isoproof.api.Cluster;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderGroup;
import java.util.List;

/**
 * The first line on a worker process's standard input.
 *
 * @param pluginJars paths from the agent's local configuration
 * @param cluster the run ID, the nodes and all plugin options, local and secret ones included
 * @param streamId the ID of this incarnation's stream. Never reuse one, and number them densely,
 *     because appended values contain it.
 * @param firstWorkerIndex the run-wide index of this process's first worker. A replacement process
 *     keeps it.
 * @param workerCount the number of workers in this process
 * @param totalWorkerCount the number of workers in the run
 * @param totalRate the run's target in transactions a second, or 0 for no limit. Workers that fall
 *     behind it, as during a fault, catch up at no more than twice the target.
 */
public record WorkerConfiguration(
    String pluginName,
    List<String> pluginJars,
    Cluster cluster,
    RecorderGroup recorders,
    int streamId,
    int firstWorkerIndex,
    int workerCount,
    int totalWorkerCount,
    double totalRate,
    long seed,
    WorkloadOptions workload,
    ClockFault clockFault) {
  /**
   * A worker JVM's default options. Waking an idle carrier thread costs more than a transaction, so
   * there are few; four still leave a database driver room (journal/worker-threads.md).
   */
  public static final List<String> JAVA_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms96m",
          "-Xmn64m",
          "-Djdk.virtualThreadScheduler.parallelism="
              + Math.min(4, Runtime.getRuntime().availableProcessors()));
}
