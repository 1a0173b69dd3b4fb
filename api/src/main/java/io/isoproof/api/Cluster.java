package io.isoproof.api;

import java.util.List;
import java.util.Map;

/**
 * The database cluster of one run.
 *
 * @param runId at most 32 lowercase letters, digits and underscores. Put it in the name of every
 *     table or collection, so that the run touches no other data.
 * @param options the plugin's options, with defaults applied
 */
public record Cluster(String runId, List<Node> nodes, Map<String, String> options) {
  public Cluster {
    if (!runId.matches("[a-z0-9_]{1,32}")) {
      throw new IllegalArgumentException(
          "runId must be 1 to 32 lowercase letters, digits or underscores: " + runId);
    }
    nodes = List.copyOf(nodes);
    options = Map.copyOf(options);
  }

  /**
   * Returns the value of a required option.
   *
   * @throws IllegalArgumentException if the option is not set
   */
  public String getOption(String name) {
    String value = options.get(name);
    if (value == null) {
      throw new IllegalArgumentException("database option '" + name + "' is not set");
    }
    return value;
  }

  /** Omits the option values, which may be secrets. */
  @Override
  public String toString() {
    return "Cluster[runId=" + runId + ", nodes=" + nodes + ", options=" + options.keySet() + "]";
  }
}
