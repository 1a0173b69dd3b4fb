package io.isoproof.workload;

import io.isoproof.api.Cluster;
import io.isoproof.recorder.RecorderGroup;
import java.util.List;

/**
 * The first line on a worker process's standard input.
 *
 * @param pluginJars paths from the agent's local configuration
 * @param cluster the run ID, the nodes and all plugin options, local and secret ones included
 */
public record WorkerConfiguration(
    String pluginName,
    List<String> pluginJars,
    Cluster cluster,
    RecorderGroup recorders,
    WorkerParameters parameters) {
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
