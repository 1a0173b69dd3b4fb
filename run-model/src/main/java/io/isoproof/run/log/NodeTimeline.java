package io.isoproof.run.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The states of each database node over a run. A node without a record, such as an attached one,
 * counts as up. Not thread-safe.
 *
 * <p>Only a node's last interval can be {@link NodeState#UNOBSERVED}: once its agent reports again,
 * the agent's journal replaces that interval.
 */
public final class NodeTimeline {
  private record EventKey(String node, long eventId) {}

  private final Map<String, List<NodeChanged>> observedByNode = new LinkedHashMap<>();
  private final Map<String, NodeChanged> unobservedByNode = new LinkedHashMap<>();
  private final Set<EventKey> eventKeys = new HashSet<>();

  /** For each node that has lost its data, the nodes that had not been up by then. */
  private final Map<String, List<String>> unstartedNodesByLostNode = new LinkedHashMap<>();

  /**
   * Applies {@code change}. One that only repeats the last observed state ends the unobserved
   * interval.
   *
   * @return false if it repeats a journal entry or a state
   */
  public boolean addChange(NodeChanged change) {
    String node = change.node();
    List<NodeChanged> observed = observedByNode.computeIfAbsent(node, _ -> new ArrayList<>());
    if (change.state() == NodeState.UNOBSERVED) {
      return unobservedByNode.putIfAbsent(node, change) == null;
    }
    Long eventId = change.eventId();
    if (eventId != null && !eventKeys.add(new EventKey(node, eventId))) {
      return false;
    }
    unobservedByNode.remove(node);
    if (change.dataLost()) {
      unstartedNodesByLostNode.putIfAbsent(
          node, observedByNode.keySet().stream().filter(other -> !hasBeenUp(other)).toList());
    }
    boolean repeatsState =
        eventId == null
            && !change.dataLost()
            && !change.failed()
            && !observed.isEmpty()
            && observed.getLast().state() == change.state();
    return !repeatsState && observed.add(change);
  }

  /** Returns an independent timeline with the same changes. */
  public NodeTimeline copyTimeline() {
    NodeTimeline copy = new NodeTimeline();
    observedByNode.forEach(
        (node, changes) -> copy.observedByNode.put(node, new ArrayList<>(changes)));
    copy.unobservedByNode.putAll(unobservedByNode);
    copy.eventKeys.addAll(eventKeys);
    copy.unstartedNodesByLostNode.putAll(unstartedNodesByLostNode);
    return copy;
  }

  /** Returns the node's latest state. */
  public NodeState getState(String node) {
    return unobservedByNode.containsKey(node)
        ? NodeState.UNOBSERVED
        : findObservedState(node).orElse(NodeState.UP);
  }

  public boolean isUp(String node) {
    return getState(node) == NodeState.UP;
  }

  /** Returns the latest state that the node's agent reported. */
  public Optional<NodeState> findObservedState(String node) {
    List<NodeChanged> observed = listObserved(node);
    return observed.isEmpty() ? Optional.empty() : Optional.of(observed.getLast().state());
  }

  /** Returns whether the node may have acknowledged a write of this run. */
  public boolean hasBeenUp(String node) {
    return !observedByNode.containsKey(node)
        || listObserved(node).stream().anyMatch(change -> change.state() == NodeState.UP);
  }

  /** Returns whether the node stays down, because its directory is not this run's. */
  public boolean hasLostData(String node) {
    List<NodeChanged> observed = listObserved(node);
    return !observed.isEmpty() && observed.getLast().dataLost();
  }

  /** Returns whether {@code node} is up with data from before {@code lostNode} lost its own. */
  public boolean hasKeptData(String node, String lostNode) {
    return isUp(node) && !unstartedNodesByLostNode.getOrDefault(lostNode, List.of()).contains(node);
  }

  /** Returns the node's intervals in order, from its first record. Some may be empty. */
  public List<NodeInterval> listIntervals(String node) {
    List<NodeChanged> changes = new ArrayList<>(listObserved(node));
    Optional.ofNullable(unobservedByNode.get(node)).ifPresent(changes::add);
    List<NodeInterval> intervals = new ArrayList<>();
    for (NodeChanged change : changes) {
      long startMillis = change.elapsedMillis();
      if (!intervals.isEmpty()) {
        NodeInterval last = intervals.removeLast();
        if (last.state() == change.state()) {
          startMillis = last.startMillis();
        } else {
          startMillis = Math.max(startMillis, last.startMillis());
          intervals.add(
              new NodeInterval(node, last.state(), last.startMillis(), startMillis, last.reason()));
        }
      }
      intervals.add(new NodeInterval(node, change.state(), startMillis, null, change.reason()));
    }
    return intervals;
  }

  /** Returns {@code initialVersion}, and then each upgraded version that the node has run. */
  public List<String> listVersions(String node, String initialVersion) {
    List<String> versions = new ArrayList<>(List.of(initialVersion));
    for (NodeChanged change : listObserved(node)) {
      if (change.version() != null && !change.version().equals(versions.getLast())) {
        versions.add(change.version());
      }
    }
    return versions;
  }

  /** Returns the intervals in which a node was stopped or unobserved, by their start. */
  public List<NodeInterval> listInterruptions() {
    return observedByNode.keySet().stream()
        .flatMap(node -> listIntervals(node).stream())
        .filter(
            interval ->
                interval.state() == NodeState.STOPPED || interval.state() == NodeState.UNOBSERVED)
        .sorted(Comparator.comparingLong(NodeInterval::startMillis))
        .toList();
  }

  /** Returns the changes in which a node ended as no correct one does, by their time. */
  public List<NodeChanged> listFailures() {
    return listChanges(NodeChanged::failed);
  }

  /** Returns the stops and exits that may or may not be failures, by their time. */
  public List<NodeChanged> listUnobservedStops() {
    return listChanges(NodeChanged::stopUnobserved);
  }

  /** Returns the changes that have a {@link NodeChanged#limitation}, by their time. */
  public List<NodeChanged> listLimitations() {
    return listChanges(change -> change.limitation() != null);
  }

  private List<NodeChanged> listChanges(Predicate<NodeChanged> filter) {
    return observedByNode.values().stream()
        .flatMap(List::stream)
        .filter(filter)
        .sorted(Comparator.comparingLong(NodeChanged::elapsedMillis))
        .toList();
  }

  /** Returns the last change of each node whose last {@code exitCount} changes are all exits. */
  public List<NodeChanged> listRepeatedExits(int exitCount) {
    return observedByNode.values().stream()
        .filter(
            changes ->
                changes.reversed().stream()
                        .takeWhile(change -> change.state() == NodeState.EXITED)
                        .count()
                    >= exitCount)
        .map(List::getLast)
        .toList();
  }

  /** Returns the last change of each node that is unobserved now. */
  public List<NodeChanged> listUnobserved() {
    return List.copyOf(unobservedByNode.values());
  }

  private List<NodeChanged> listObserved(String node) {
    return observedByNode.getOrDefault(node, List.of());
  }
}
