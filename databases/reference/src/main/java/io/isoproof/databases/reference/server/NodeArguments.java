package io.isoproof.databases.reference.server;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The command line of a node: {@code DIRECTORY RUN_ID NODE_INDEX NODE_COUNT (NAME HOST PORT)...
 * (OPTION VALUE)...}. The run's secret is not among those options.
 */
record NodeArguments(Path directory, Cluster cluster, Node node) {
  static NodeArguments parseArguments(List<String> arguments, String runSecret) {
    Queue<String> remaining = new ArrayDeque<>(arguments);
    Path directory = Path.of(remaining.remove());
    String runId = remaining.remove();
    int nodeIndex = Integer.parseInt(remaining.remove());
    int nodeCount = Integer.parseInt(remaining.remove());
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(
          new Node(
              index, remaining.remove(), remaining.remove(), Integer.parseInt(remaining.remove())));
    }
    Map<String, String> options = new HashMap<>(Map.of(PluginOption.RUN_SECRET, runSecret));
    while (!remaining.isEmpty()) {
      options.put(remaining.remove(), remaining.remove());
    }
    return new NodeArguments(directory, new Cluster(runId, nodes, options), nodes.get(nodeIndex));
  }

  List<String> formatArguments() {
    List<Object> arguments =
        new ArrayList<>(List.of(directory, cluster.runId(), node.index(), cluster.nodes().size()));
    cluster
        .nodes()
        .forEach(peer -> Collections.addAll(arguments, peer.name(), peer.host(), peer.port()));
    Map<String, String> options = new HashMap<>(cluster.options());
    options.remove(PluginOption.RUN_SECRET);
    options.forEach((name, value) -> Collections.addAll(arguments, name, value));
    return arguments.stream().map(Object::toString).toList();
  }
}
