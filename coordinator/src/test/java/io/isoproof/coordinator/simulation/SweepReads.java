package io.isoproof.coordinator.simulation;

import io.isoproof.workload.generator.KeyLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What one cluster acknowledged to the workload, and what it returned to the final sweep. */
final class SweepReads {
  /** Each time is -1 until then. */
  long firstCommitMillis = -1;

  long firstReadMillis = -1;
  long firstConfirmationMillis = -1;
  long lastConfirmationMillis = -1;

  /** Whether a repeated sweep has committed its final probe. */
  boolean isRepeated;

  private final Map<Long, List<Long>> acknowledgedValuesByKey = new HashMap<>();
  private final Set<Integer> nodesReadBeforeConfirmation = new HashSet<>();
  private long probedKey;

  /** The keys that had been read when the checker first listed incomplete keys, or null. */
  private Set<Long> keysReadBeforeListing;

  private final List<Map<Long, List<Long>>> lastListsByNode;

  /** The last lists at the cluster's latest result, if that is a confirmed loss, or else null. */
  private List<Map<Long, List<Long>>> listsAtLossByNode;

  /** The nodes on which a read has failed because of its key. */
  final Set<Integer> nodesWithUnreadableKey = new HashSet<>();

  SweepReads(int nodeCount) {
    lastListsByNode =
        Stream.<Map<Long, List<Long>>>generate(HashMap::new).limit(nodeCount).toList();
  }

  void addAcknowledgedAppend(long key, long value) {
    acknowledgedValuesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
  }

  void addRead(long timeMillis, int nodeIndex, long key, List<Long> values) {
    if (!KeyLayout.isMarkerKey(key)) {
      firstReadMillis = firstReadMillis < 0 ? timeMillis : firstReadMillis;
      lastListsByNode.get(nodeIndex).put(key, values);
      if (firstConfirmationMillis < 0) {
        nodesReadBeforeConfirmation.add(nodeIndex);
      }
    } else if (!nodesWithUnreadableKey.isEmpty()) {
      // Each sweep begins with the marker. A repeated one may read the key on another node.
      keysReadBeforeListing = null;
    }
  }

  /** Notes an append after the workload: a confirmation if it also reads, and else a probe. */
  void addCommit(long timeMillis, long key, boolean alsoReads) {
    if (!alsoReads) {
      probedKey = key;
    }
    if (firstCommitMillis < 0) {
      firstCommitMillis = timeMillis;
    }
    if (alsoReads) {
      firstConfirmationMillis = firstConfirmationMillis < 0 ? timeMillis : firstConfirmationMillis;
      lastConfirmationMillis = timeMillis;
    }
  }

  /** Returns whether the node had returned no key but the marker at the first confirmation. */
  boolean wasUnreadAtFirstConfirmation(int nodeIndex) {
    return firstConfirmationMillis >= 0 && !nodesReadBeforeConfirmation.contains(nodeIndex);
  }

  /** Includes the marker's key, which the sweep may count. */
  long countKeys(int nodeIndex) {
    int count = lastListsByNode.get(nodeIndex).size();
    return count == 0 ? 0 : count + 1;
  }

  void markListing() {
    if (keysReadBeforeListing == null) {
      keysReadBeforeListing =
          lastListsByNode.stream()
              .flatMap(lists -> lists.keySet().stream())
              .collect(Collectors.toSet());
    }
  }

  /** A replaced worker process can still get a task after the result, which cannot reflect it. */
  void recordResult(boolean isConfirmedLoss) {
    listsAtLossByNode = isConfirmedLoss ? lastListsByNode.stream().map(Map::copyOf).toList() : null;
  }

  /** A reread of a key that the checker lists does not replace the key's first read. */
  Set<Long> listUnreadKeys() {
    markListing();
    return acknowledgedValuesByKey.keySet().stream()
        .filter(key -> !keysReadBeforeListing.contains(key))
        .collect(Collectors.toSet());
  }

  /**
   * Unless {@code areAllRecent}, only the probe's key is certainly recent, and only in the first
   * sweep.
   */
  boolean hasReadRecentKeys(int nodeIndex, boolean areAllRecent) {
    Map<Long, List<Long>> lists = lastListsByNode.get(nodeIndex);
    return (lists.containsKey(probedKey) || (isRepeated && !areAllRecent))
        && (!areAllRecent || lists.keySet().containsAll(acknowledgedValuesByKey.keySet()));
  }

  /**
   * Returns whether the node's last read of some key lacked an acknowledged append.
   *
   * @param ignoresUnreadAppends whether an append counts only if another node has returned it
   */
  boolean lacksAppend(int nodeIndex, boolean ignoresUnreadAppends) {
    return lastListsByNode.get(nodeIndex).entrySet().stream()
        .anyMatch(
            read ->
                acknowledgedValuesByKey.getOrDefault(read.getKey(), List.of()).stream()
                    .filter(value -> !read.getValue().contains(value))
                    .anyMatch(value -> !ignoresUnreadAppends || isRead(read.getKey(), value)));
  }

  /** Returns whether the node's last read of some key was shorter than another node's. */
  boolean isBehindOtherNode(int nodeIndex) {
    return lastListsByNode.get(nodeIndex).entrySet().stream()
        .anyMatch(
            read ->
                lastListsByNode.stream()
                    .anyMatch(
                        lists ->
                            lists.getOrDefault(read.getKey(), List.of()).size()
                                > read.getValue().size()));
  }

  private boolean isRead(long key, long value) {
    return Objects.requireNonNullElse(listsAtLossByNode, lastListsByNode).stream()
        .anyMatch(lists -> lists.getOrDefault(key, List.of()).contains(value));
  }
}
