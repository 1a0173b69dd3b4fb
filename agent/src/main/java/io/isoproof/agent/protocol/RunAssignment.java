package io.isoproof.agent.protocol;

import io.isoproof.api.Cluster;
import java.util.List;

/**
 * What all agents of a run share.
 *
 * @param cluster the run ID, all nodes, and the plugin's options. An agent ignores options of scope
 *     LOCAL, and keeps those of scope SECRET in memory only.
 * @param recorderAddresses {@code host:port} of each recorder, in recorder order
 * @param clockOffsetsEnabled starts nodes under libfaketime, which clock offset faults require
 */
public record RunAssignment(
    String pluginName,
    Cluster cluster,
    List<String> recorderAddresses,
    boolean clockOffsetsEnabled) {
  public String runId() {
    return cluster.runId();
  }
}
