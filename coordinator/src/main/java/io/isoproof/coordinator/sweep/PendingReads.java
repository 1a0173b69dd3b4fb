package io.isoproof.coordinator.sweep;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.isoproof.coordinator.supervisor.WorkerSlot;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.ReadResult;
import io.isoproof.workload.WorkerRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The (node, keys) reads that one cluster has yet to answer completely. They are sent in passes,
 * and what a pass leaves unanswered or incomplete is pending again. Owned by the event loop.
 */
final class PendingReads {
  /** Bounds the database's load in a run with many worker processes. */
  private static final int MAX_PARALLELISM = 64;

  /** A process reads this fraction of its share at a time while the node's reader is starting. */
  private static final int SLICE_COUNT = 8;

  private final List<SweptNode> nodes;
  private final WorkerTasks tasks;
  private final SweepPlan plan;
  private final IndexDifferences indexDifferences;
  private final int clusterIndex;
  private final List<NodeRead> reads = new ArrayList<>();

  /** Ranges of older keys that any one node may answer, under {@code sweep-all-nodes: false}. */
  private final List<Integer> sharedRanges = new ArrayList<>();

  /** The keys of each share that {@link SweptNode#readKeyCount} includes. A share can repeat. */
  private final Map<NodeRead, Long> recentKeyCounts = new HashMap<>();

  /** The reads of each task of the last pass. */
  private final Map<Long, List<NodeRead>> readsByTaskId = new LinkedHashMap<>();

  /** The older ranges that this pass has yet to send, by the node whose reader was starting. */
  private final Map<SweptNode, List<Integer>> reservedRanges = new LinkedHashMap<>();

  /** Whatever a reader leaves unread goes to the cluster's processes. */
  private boolean isFirstPass;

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
      SweepPlan plan,
      IndexDifferences indexDifferences,
      int clusterIndex) {
    this.indexDifferences = indexDifferences;
    this.nodes = nodes;
    this.tasks = tasks;
    this.plan = plan;
    this.clusterIndex = clusterIndex;
  }

  int getParallelism() {
    return Math.clamp(tasks.listAvailableProcesses().size(), 1, MAX_PARALLELISM);
  }

  /** Replaces the pending reads by those of {@code keys} and {@code olderRanges}. */
  void replaceReads(
      List<? extends KeySelection> keys, List<Integer> olderRanges, LengthValidator newValidator) {
    reads.clear();
    for (SweptNode node : nodes) {
      node.unansweredHosts.clear();
      node.hasAnsweredKey = false;
      keys.forEach(part -> reads.add(new NodeRead(node.index, part)));
    }
    sharedRanges.clear();
    if (plan.readsOlderKeysOnEveryNode()) {
      nodes.forEach(node -> addRanges(node, olderRanges));
    } else {
      sharedRanges.addAll(olderRanges);
    }
    reservedRanges.clear();
    recentKeyCounts.clear();
    validator = newValidator;
    isFirstPass = true;
  }

  private void addRanges(SweptNode node, List<Integer> ranges) {
    if (!ranges.isEmpty()) {
      reads.add(new NodeRead(node.index, plan.selectOlderKeys(ranges)));
    }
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
        || (sharedRanges.isEmpty() && listPendingNodes().isEmpty());
  }

  long countListedKeys() {
    return reads.stream()
        .mapToLong(
            read -> read.keys() instanceof KeySelection.Listed(var keys, _) ? keys.size() : 0)
        .sum();
  }

  /**
   * Divides the pending reads among the worker processes. Requires an active node.
   *
   * @param ignoredValues as in {@link KeySelection.Listed}
   */
  void startPass(Set<Long> ignoredValues) {
    readsByTaskId.clear();
    indexDifferences.startPass();
    assignSharedRanges();
    reads.removeIf(read -> !nodes.get(read.nodeIndex()).isActive());
    reads.replaceAll(
        read ->
            read.keys() instanceof KeySelection.Listed(var keys, _)
                ? new NodeRead(read.nodeIndex(), new KeySelection.Listed(keys, ignoredValues))
                : read);
    List<NodeRead> processReads = new ArrayList<>();
    for (NodeRead read : reads) {
      SweptNode node = nodes.get(read.nodeIndex());
      if (isFirstPass
          && read.keys() instanceof KeySelection.Older older
          && (tasks.findAvailableReader(node).isPresent() || tasks.isReaderStarting(node))) {
        reservedRanges.computeIfAbsent(node, _ -> new ArrayList<>()).addAll(older.ranges());
      } else {
        processReads.add(read);
      }
    }
    reads.clear();
    isFirstPass = false;
    divideReads(processReads);
    dispatchReservedRanges();
  }

  /**
   * Gives a node's reserved ranges to its reader once that is available. Until then, each idle
   * process takes a slice of them, so no read waits for a reader. Some task runs while any remain.
   */
  void dispatchReservedRanges() {
    List<NodeRead> processReads = new ArrayList<>();
    for (SweptNode node : List.copyOf(reservedRanges.keySet())) {
      Optional<WorkerSlot> reader = tasks.findAvailableReader(node);
      if (!node.isActive() || node.isLost()) {
        restoreRead(takeReservedRanges(node, Integer.MAX_VALUE));
      } else if (reader.isPresent()) {
        addTask(List.of(takeReservedRanges(node, Integer.MAX_VALUE)), reader.get());
      } else if (!tasks.isReaderStarting(node)) {
        processReads.add(takeReservedRanges(node, Integer.MAX_VALUE));
      }
    }
    if (!processReads.isEmpty()) {
      divideReads(processReads);
    }
    while (!reservedRanges.isEmpty() && tasks.countTasksWithoutReader() < getParallelism()) {
      int rangeCount = Math.ceilDiv(plan.listOlderRanges().size(), SLICE_COUNT * getParallelism());
      addTask(
          List.copyOf(reservedRanges.keySet()).stream()
              .map(node -> takeReservedRanges(node, rangeCount))
              .toList(),
          null);
    }
  }

  private NodeRead takeReservedRanges(SweptNode node, int maxRangeCount) {
    List<Integer> ranges = requireNonNull(reservedRanges.remove(node));
    int rangeCount = Math.min(maxRangeCount, ranges.size());
    if (rangeCount < ranges.size()) {
      reservedRanges.put(node, ranges.subList(rangeCount, ranges.size()));
    }
    return new NodeRead(
        node.index, plan.selectOlderKeys(List.copyOf(ranges.subList(0, rangeCount))));
  }

  /** Adds at most one task for each worker process. */
  private void divideReads(List<NodeRead> processReads) {
    List<List<NodeRead>> readsByTask =
        Stream.<List<NodeRead>>generate(ArrayList::new).limit(getParallelism()).toList();
    int otherReadCount = 0;
    for (NodeRead read : processReads) {
      if (read.keys() instanceof KeySelection.Older older) {
        // One task reads a range on all nodes, so its digest is sent only once.
        older.ranges().stream()
            .collect(groupingBy(range -> plan.getRangeIndex(range) % readsByTask.size()))
            .forEach(
                (taskIndex, ranges) ->
                    readsByTask
                        .get(taskIndex)
                        .add(new NodeRead(read.nodeIndex(), plan.selectOlderKeys(ranges))));
      } else if (read.keys() instanceof KeySelection.Recent recent) {
        // One stream records a key's equal lists from all nodes for little more than the first.
        readsByTask.get(recent.shareIndex() % readsByTask.size()).add(read);
      } else {
        readsByTask.get(otherReadCount++ % readsByTask.size()).add(read);
      }
    }
    readsByTask.stream()
        .filter(taskReads -> !taskReads.isEmpty())
        .forEach(taskReads -> addTask(taskReads, null));
  }

  private void assignSharedRanges() {
    List<SweptNode> rangeNodes =
        Stream.<Predicate<SweptNode>>of(
                node -> node.isAwaited() && !node.hasUnansweredRead(),
                SweptNode::isAwaited,
                SweptNode::isActive)
            .map(filter -> nodes.stream().filter(filter).toList())
            .filter(candidates -> !candidates.isEmpty())
            .findFirst()
            .orElseThrow();
    int parallelism = getParallelism();
    sharedRanges.stream()
        .collect(groupingBy(range -> plan.getRangeIndex(range) / parallelism % rangeNodes.size()))
        .forEach((index, ranges) -> addRanges(rangeNodes.get(index), ranges));
    sharedRanges.clear();
  }

  private void addTask(List<NodeRead> taskReads, @Nullable WorkerSlot reader) {
    Set<Integer> ranges = new HashSet<>();
    for (NodeRead read : taskReads) {
      if (read.keys() instanceof KeySelection.Older older) {
        ranges.addAll(older.ranges());
      }
    }
    long id =
        tasks.addTask(
            taskId ->
                new WorkerRequest.Read(taskId, taskReads, plan.selectDigests(clusterIndex, ranges)),
            taskReads.stream()
                .map(read -> nodes.get(read.nodeIndex()).lastFailedHosts)
                // A node that failed from every host would cancel the other nodes' preferences.
                .filter(tasks::hasProcessOutside)
                .flatMap(List::stream)
                .collect(toSet()),
            reader,
            (result, origin) -> {
              for (int index = 0; index < taskReads.size(); index++) {
                recordResult(taskReads.get(index), result.reads().get(index), origin.host());
              }
            });
    readsByTaskId.put(id, taskReads);
  }

  /**
   * Ends the tasks that read only lost nodes, so that the pass does not wait for their timeouts.
   */
  void cancelReadsOfLostNodes() {
    readsByTaskId.forEach(
        (id, taskReads) -> {
          if (taskReads.stream().allMatch(read -> nodes.get(read.nodeIndex()).isLost())
              && tasks.cancelTask(id)) {
            taskReads.forEach(this::restoreRead);
          }
        });
  }

  private void restoreRead(NodeRead read) {
    if (read.keys() instanceof KeySelection.Older older && !plan.readsOlderKeysOnEveryNode()) {
      sharedRanges.addAll(older.ranges());
    } else {
      reads.add(read);
    }
  }

  private void recordResult(NodeRead read, ReadResult result, String host) {
    SweptNode node = nodes.get(read.nodeIndex());
    boolean isAnswered = node.recordAnswer(result, host);
    if (!(read.keys() instanceof KeySelection.Listed
        || read.keys() instanceof KeySelection.IndexBuckets)) {
      node.recordTiming(result.timing());
    }
    long ownKeyCount = result.keyCount() - result.routedKeyCount();
    node.hasAnsweredKey |=
        result.keyCount() > 0
            && !(read.keys() instanceof KeySelection.Marker
                || read.keys() instanceof KeySelection.IndexBuckets);
    switch (read.keys()) {
      case KeySelection.Marker(long key) -> {
        if (!isAnswered || !acceptLength(node, key, result, 0)) {
          reads.add(read);
        }
      }
      case KeySelection.IndexBuckets _ -> {
        if (!isAnswered || indexDifferences.recordComparison(node, result.indexDifference())) {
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
      case KeySelection.Older older -> {
        node.readKeyCount += countKeysOfReadRanges(older, result);
        if (plan.readsOlderKeysOnEveryNode()) {
          addRanges(node, result.unreadRanges());
        } else {
          sharedRanges.addAll(result.unreadRanges());
        }
      }
      case KeySelection.Listed(var keys, _) -> {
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

  /** Counts the keys that the node itself served, except in the ranges that are read again. */
  private long countKeysOfReadRanges(KeySelection.Older older, ReadResult result) {
    long keyCount = result.keyCount();
    if (!result.unreadRanges().isEmpty()) {
      Set<Integer> readRanges = new HashSet<>(older.ranges());
      result.unreadRanges().forEach(readRanges::remove);
      keyCount = plan.countOlderKeys(readRanges);
    }
    return Math.max(0, keyCount - result.routedKeyCount());
  }

  private boolean acceptLength(SweptNode node, long key, ReadResult result, int keyIndex) {
    return validator.acceptLength(
        node.index,
        result.servingNodeIndexes().get(keyIndex),
        key,
        result.listLengths().get(keyIndex));
  }
}
