package io.isoproof.api.support;

import io.isoproof.api.Node;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The environment variables that describe a node to a user's command. */
public final class NodeVariables {
  private NodeVariables() {}

  /** Returns a modifiable map. {@code nodes} are all nodes of the cluster. */
  public static Map<String, String> createVariables(String runId, List<Node> nodes, Node node) {
    Map<String, String> variables = new LinkedHashMap<>();
    variables.put("ISOPROOF_RUN_ID", runId);
    variables.put("ISOPROOF_NODE", node.name());
    variables.put("ISOPROOF_INDEX", Integer.toString(node.index()));
    variables.put("ISOPROOF_HOST", node.host());
    variables.put("ISOPROOF_PORT", Integer.toString(node.port()));
    variables.put(
        "ISOPROOF_ADDRESSES",
        nodes.stream().map(Node::formatAddress).collect(Collectors.joining(",")));
    return variables;
  }
}
