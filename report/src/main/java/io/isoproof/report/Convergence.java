package io.isoproof.report;

import io.isoproof.run.log.ClusterSwept;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code convergence} of results.json.
 *
 * @param keyCount the most keys that the sweep of any cluster covers
 */
public record Convergence(long keyCount, List<CellScoped<Node>> nodes, List<String> exemptNodes) {
  /**
   * A {@link ClusterSwept.NodeResult}.
   *
   * @param failure {@code detail} if the node has failed, and otherwise null
   */
  public record Node(
      String node,
      long readKeyCount,
      ClusterSwept.Status status,
      String detail,
      @Nullable String failure,
      ClusterSwept.@Nullable ReadTimes readTimes) {}

  /** Returns empty without {@code sweeps}. */
  static Optional<Convergence> summarizeSweeps(List<ClusterSwept> sweeps) {
    List<Node> nodes =
        sweeps.stream()
            .flatMap(sweep -> sweep.nodes().stream())
            .map(Convergence::describeNode)
            .toList();
    List<String> exemptNodes =
        nodes.stream()
            .filter(node -> node.status() == ClusterSwept.Status.EXEMPT)
            .map(Node::node)
            .toList();
    return sweeps.stream()
        .map(ClusterSwept::keyCount)
        .max(Long::compare)
        .map(keyCount -> new Convergence(keyCount, CellScoped.wrapValues(nodes), exemptNodes));
  }

  private static Node describeNode(ClusterSwept.NodeResult result) {
    return new Node(
        result.node(),
        result.readKeyCount(),
        result.status(),
        result.detail(),
        result.status() == ClusterSwept.Status.FAILED ? result.detail() : null,
        result.readTimes());
  }
}
