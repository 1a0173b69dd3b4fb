package io.isoproof.coordinator.sweep;

import static java.util.stream.Collectors.toSet;

import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.WorkerRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The (node, keys) reads that one cluster has yet to answer completely. They are sent in passes,
 * and what a pass leaves unanswered or incomplete is pending again. Owned by the event loop.
 */
final class PendingReads {
  /** Bounds the database's load in a run with many worker processes. */
  private static final int MAX_PARALLELISM = 64;

  private final List<SweptNode> nodes;
  private final WorkerTasks tasks;
  private final Function<List<Integer>, KeySelection> olderKeySelector;
  private final List<NodeRead> reads = new ArrayList<>();

  /** Ranges of older keys, which any one node may answer. */
  private final List<Integer> ranges = new ArrayList<>();

  /** The keys of each share that {@link SweptNode#readKeyCount} includes. A share can repeat. */
  private final Map<NodeRead, Long> recentKeyCounts = new HashMap<>();

  private LengthValidator validator = (_, _, _, _) -> true;

  /** Receives the length of each list of a marker or a listed key. */
  interface LengthValidator {
    /**
     * Returns whether node {@code nodeIndex} need not read {@code key} again.
     *
     * @param servingNodeIndex the node that returned the list, which the plugin may choose
     */
    boolean acceptLength(int nodeIndex, int servingNodeIndex, long key, int length);
  }

  PendingReads(
      List<SweptNode> nodes,
      WorkerTasks tasks,
      Function<List<Integer>, KeySelection> olderKeySelector) {
    this.nodes = nodes;
    this.tasks = tasks;
    this.olderKeySelector = olderKeySelector;
  }

  int getParallelism() {
    return Math.clamp(tasks.listAvailableProcesses().size(), 1, MAX_PARALLELISM);
  }

  /** Replaces the pending reads by {@code keys} on every node and {@code olderRanges} on one. */
  void replaceReads(
      List<? extends KeySelection> keys, List<Integer> olderRanges, LengthValidator newValidator) {
    reads.clear();
    for (SweptNode node : nodes) {
      node.unansweredHosts.clear();
      node.hasAnsweredKey = false;
      keys.forEach(part -> reads.add(new NodeRead(node.index, part)));
    }
    ranges.clear();
    ranges.addAll(olderRanges);
    recentKeyCounts.clear();
    validator = newValidator;
  }

  /** Returns the awaited nodes with a pending read. */
  List<SweptNode> listPendingNodes() {
    return reads.stream()
        .map(read -> nodes.get(read.nodeIndex()))
        .distinct()
        .filter(SweptNode::isAwaited)
        .toList();
  }

  /** Returns whether no awaited node can answer a pending read. */
  boolean isFinished() {
    return nodes.stream().noneMatch(SweptNode::isAwaited)
        || (ranges.isEmpty() && listPendingNodes().isEmpty());
  }

  long countListedKeys() {
    return reads.stream()
        .mapToLong(read -> read.keys() instanceof KeySelection.Listed(var keys) ? keys.size() : 0)
        .sum();
  }

  /** Divides the pending reads among the worker processes. Requires an active node. */
  void startPass() {
    List<SweptNode> rangeNodes =
        Stream.<Predicate<SweptNode>>of(
                node -> node.isAwaited() && !node.hasUnansweredRead(),
                SweptNode::isAwaited,
                SweptNode::isActive)
            .map(filter -> nodes.stream().filter(filter).toList())
            .filter(candidates -> !candidates.isEmpty())
            .findFirst()
            .orElseThrow();
    List<List<Integer>> parts = splitList(ranges, rangeNodes.size() * getParallelism());
    for (int index = 0; index < parts.size(); index++) {
      reads.add(
          new NodeRead(
              rangeNodes.get(index * rangeNodes.size() / parts.size()).index,
              olderKeySelector.apply(parts.get(index))));
    }
    reads.removeIf(read -> !nodes.get(read.nodeIndex()).isActive());
    splitList(reads, getParallelism()).forEach(this::addTask);
    reads.clear();
    ranges.clear();
  }

  private void addTask(List<NodeRead> taskReads) {
    tasks.addTask(
        taskId -> new WorkerRequest.Read(taskId, taskReads),
        taskReads.stream()
            .flatMap(read -> nodes.get(read.nodeIndex()).lastFailedHosts.stream())
            .collect(toSet()),
        (result, host) -> {
          for (int index = 0; index < taskReads.size(); index++) {
            recordResult(taskReads.get(index), result.reads().get(index), host);
          }
        });
  }

  private void recordResult(NodeRead read, ReadResult result, String host) {
    SweptNode node = nodes.get(read.nodeIndex());
    boolean isAnswered = node.recordAnswer(result, host);
    long ownKeyCount = result.keyCount() - result.routedKeyCount();
    node.hasAnsweredKey |= result.keyCount() > 0 && !(read.keys() instanceof KeySelection.Marker);
    switch (read.keys()) {
      case KeySelection.Marker(long key) -> {
        if (!isAnswered || !acceptLength(node, key, result, 0)) {
          reads.add(read);
        }
      }
      case KeySelection.Recent _ -> {
        node.readKeyCount -= recentKeyCounts.getOrDefault(read, 0L);
        node.readKeyCount += recentKeyCounts.merge(read, ownKeyCount, Math::max);
        if (!isAnswered) {
          reads.add(read);
        }
      }
      case KeySelection.Older _ -> {
        node.readKeyCount += ownKeyCount;
        ranges.addAll(result.unreadRanges());
      }
      case KeySelection.Listed(var keys) -> {
        List<Long> incompleteKeys = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
          if (!acceptLength(node, keys.get(index), result, index)) {
            incompleteKeys.add(keys.get(index));
          }
        }
        if (!incompleteKeys.isEmpty()) {
          reads.add(new NodeRead(node.index, new KeySelection.Listed(incompleteKeys)));
        }
      }
    }
  }

  private boolean acceptLength(SweptNode node, long key, ReadResult result, int keyIndex) {
    return validator.acceptLength(
        node.index,
        result.servingNodeIndexes().get(keyIndex),
        key,
        result.listLengths().get(keyIndex));
  }

  /** Splits {@code elements} round-robin into at most {@code partCount} non-empty lists. */
  private static <T> List<List<T>> splitList(List<T> elements, int partCount) {
    return IntStream.range(0, Math.min(partCount, elements.size()))
        .mapToObj(
            part ->
                IntStream.iterate(
                        part, index -> index < elements.size(), index -> index + partCount)
                    .mapToObj(elements::get)
                    .toList())
        .toList();
  }
}
