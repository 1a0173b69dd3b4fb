package io.isoproof.workload;

import io.isoproof.api.Cluster;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RelayPlan;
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
    int relayPort,
    WorkerParameters parameters) {
  public RelayPlan createRelayPlan() {
    return new RelayPlan(parameters.processIndex(), parameters.processCount(), relayPort);
  }
}
