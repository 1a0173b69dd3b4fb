package io.isoproof.coordinator.sweep;

import static java.util.stream.Collectors.toSet;

import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.WorkerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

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

  private LengthValidator validator = (_, _, _) -> true;

  /** Receives the length of each list of a marker or a listed key. */
  interface LengthValidator {
    /** Returns whether the node need not read {@code key} again. */
    boolean acceptLength(int nodeIndex, long key, int length);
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
      keys.forEach(part -> reads.add(new NodeRead(node.index, part)));
    }
    ranges.clear();
    ranges.addAll(olderRanges);
    validator = newValidator;
  }

  /** Returns the active nodes with a pending read. */
  List<SweptNode> listPendingNodes() {
    return reads.stream()
        .map(read -> nodes.get(read.nodeIndex()))
        .distinct()
        .filter(SweptNode::isActive)
        .toList();
  }

  boolean isEmpty() {
    return ranges.isEmpty() && listPendingNodes().isEmpty();
  }

  long countListedKeys() {
    return reads.stream()
        .mapToLong(read -> read.keys() instanceof KeySelection.Listed(var keys) ? keys.size() : 0)
        .sum();
  }

  /** Divides the pending reads among the worker processes. Requires an active node. */
  void startPass() {
    List<SweptNode> activeNodes = nodes.stream().filter(SweptNode::isActive).toList();
    List<SweptNode> answeringNodes =
        activeNodes.stream().filter(node -> !node.hasUnansweredRead()).toList();
    List<SweptNode> rangeNodes = answeringNodes.isEmpty() ? activeNodes : answeringNodes;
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
    long ownKeyCount = result.status() == ReadResult.Status.ROUTED ? 0 : result.keyCount();
    switch (read.keys()) {
      case KeySelection.Marker(long key) -> {
        if (!isAnswered
            || !validator.acceptLength(node.index, key, result.listLengths().getFirst())) {
          reads.add(read);
        }
      }
      case KeySelection.Recent _ when !isAnswered -> reads.add(read);
      case KeySelection.Recent _, KeySelection.Older _ -> {
        node.readKeyCount += ownKeyCount;
        ranges.addAll(result.unreadRanges());
      }
      case KeySelection.Listed(var keys) -> {
        List<Long> incompleteKeys = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
          if (!validator.acceptLength(
              node.index, keys.get(index), result.listLengths().get(index))) {
            incompleteKeys.add(keys.get(index));
          }
        }
        if (!incompleteKeys.isEmpty()) {
          reads.add(new NodeRead(node.index, new KeySelection.Listed(incompleteKeys)));
        }
      }
    }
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
