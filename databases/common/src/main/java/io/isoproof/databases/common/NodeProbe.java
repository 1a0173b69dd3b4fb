package io.isoproof.databases.common;

import io.isoproof.api.Node;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A condition that is evaluated by contacting a node. */
@FunctionalInterface
public interface NodeProbe {
  /** The limit for each network operation of a probe. */
  Duration TIMEOUT = Duration.ofSeconds(1);

  boolean testNode(Node node) throws Exception;

  /** Probes all nodes concurrently, and returns those that match. An exception is no match. */
  static List<Node> selectNodes(List<Node> nodes, NodeProbe probe) {
    Map<Node, Future<Boolean>> results = new HashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Node node : nodes) {
        results.put(node, executor.submit(() -> probe.testNode(node)));
      }
    }
    results
        .values()
        .removeIf(result -> result.state() != Future.State.SUCCESS || !result.resultNow());
    return nodes.stream().filter(results::containsKey).toList();
  }
}
