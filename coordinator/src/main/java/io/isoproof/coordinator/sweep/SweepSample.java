package io.isoproof.coordinator.sweep;

import io.isoproof.api.Node;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.log.ConvergenceSampled;
import io.isoproof.run.log.ConvergenceSampled.NodeSample;
import io.isoproof.run.log.RunLog;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the final sweep has read on each node of one cluster, and which nodes did not converge.
 * Nodes are given by their indexes. Owned by the event loop.
 */
final class SweepSample {
  private final RunContext context;
  private final Predicate<String> isExempt;
  private final List<String> nodeNames;
  private final long[] readKeyCounts;
  private final Map<Integer, String> failures = new HashMap<>();
  private long keyCount;

  /**
   * Continues from what {@code predecessorLog} says about a complete sweep.
   *
   * @param isExempt whether the node of a name is stuck or lost now
   */
  SweepSample(
      RunContext context, int clusterIndex, Predicate<String> isExempt, RunLog predecessorLog) {
    this.context = context;
    this.isExempt = isExempt;
    nodeNames =
        context.database().getAssignment().listNodes(clusterIndex).stream()
            .map(Node::name)
            .toList();
    readKeyCounts = new long[nodeNames.size()];
    predecessorLog.findConvergence().ifPresent(logged -> restoreSample(logged, clusterIndex));
  }

  private void restoreSample(ConvergenceSampled logged, int clusterIndex) {
    keyCount = logged.keyCount();
    for (NodeSample sample :
        context.getConfiguration().database().selectClusterPart(logged.nodes(), clusterIndex)) {
      int node = nodeNames.indexOf(sample.node());
      readKeyCounts[node] = sample.readKeyCount();
      if (sample.failure() != null) {
        failures.put(node, sample.failure());
      }
    }
  }

  /** Discards an earlier attempt. */
  void beginSweep(long newKeyCount) {
    keyCount = newKeyCount;
    Arrays.fill(readKeyCounts, 0);
    failures.clear();
  }

  boolean isExempt(int node) {
    return isExempt.test(nodeNames.get(node));
  }

  /** Returns the nodes that are not exempt. */
  List<Integer> listEligibleNodes() {
    return listNodes(node -> !isExempt(node));
  }

  /** Returns the eligible nodes that have answered the sweep and have not failed. */
  List<Integer> listConvergingNodes() {
    return listNodes(
        node -> readKeyCounts[node] > 0 && !failures.containsKey(node) && !isExempt(node));
  }

  /** Returns the eligible nodes that have neither answered the sweep nor failed, by name. */
  Map<String, Integer> findUnsampledNodes() {
    return listNodes(
            node -> readKeyCounts[node] == 0 && !failures.containsKey(node) && !isExempt(node))
        .stream()
        .collect(Collectors.toMap(nodeNames::get, node -> node));
  }

  /** Returns {@code nodes}, or all nodes if it is empty: every key must be read somewhere. */
  List<Integer> defaultToAllNodes(List<Integer> nodes) {
    return nodes.isEmpty() ? listNodes(_ -> true) : nodes;
  }

  void addReads(Map<Integer, Long> keyCountsByNode) {
    Arrays.setAll(
        readKeyCounts,
        node -> Math.min(keyCount, readKeyCounts[node] + keyCountsByNode.getOrDefault(node, 0L)));
  }

  /** Notes that {@code problem} still held for {@code node} at the end of the recovery timeout. */
  void addFailure(int node, String problem) {
    String failure =
        problem + " after " + Quantities.formatDuration(context.getTimeouts().recovery());
    if (failures.putIfAbsent(node, failure) == null) {
      context.printMessage(nodeNames.get(node) + " " + failure);
    }
  }

  long getKeyCount() {
    return keyCount;
  }

  Stream<NodeSample> streamNodeSamples() {
    return IntStream.range(0, nodeNames.size())
        .mapToObj(
            node -> new NodeSample(nodeNames.get(node), readKeyCounts[node], failures.get(node)));
  }

  Stream<String> streamExemptNames() {
    return nodeNames.stream().filter(isExempt);
  }

  private List<Integer> listNodes(IntPredicate filter) {
    return IntStream.range(0, nodeNames.size()).filter(filter).boxed().toList();
  }
}
