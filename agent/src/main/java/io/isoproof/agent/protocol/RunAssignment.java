package io.isoproof.agent.protocol;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.recorder.protocol.RecorderPlacement;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;

/**
 * What all agents of a run share.
 *
 * @param cluster the run ID, all nodes, and the plugin's options. An agent ignores options of scope
 *     LOCAL, and keeps those of scope SECRET in memory only.
 * @param recorderAddresses the recorders' placement, as {@link RecorderPlacement#formatAddresses}
 *     returns it
 * @param clockOffsetsEnabled starts nodes with the library that clock offset faults require
 */
public record RunAssignment(
    String pluginName,
    Cluster cluster,
    List<String> recorderAddresses,
    boolean clockOffsetsEnabled) {
  public String runId() {
    return cluster.runId();
  }

  /** Returns this assignment with the replacements that {@code addresses} add to it. */
  public RunAssignment mergeRecorders(List<String> addresses) {
    RecorderPlacement merged =
        RecorderPlacement.parseAddresses(recorderAddresses)
            .merge(RecorderPlacement.parseAddresses(addresses));
    return new RunAssignment(pluginName, cluster, merged.formatAddresses(), clockOffsetsEnabled);
  }

  public Optional<Node> findNode(String name) {
    return cluster.nodes().stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public Node getNode(String name) throws IOException {
    return findNode(name)
        .orElseThrow(() -> new IOException("Run " + runId() + " has no node named " + name));
  }

  /** Returns the numeric IP address of node {@code name}. */
  public String resolveNodeHost(String name) throws IOException {
    return InetAddress.getAllByName(getNode(name).host())[0].getHostAddress();
  }
}
