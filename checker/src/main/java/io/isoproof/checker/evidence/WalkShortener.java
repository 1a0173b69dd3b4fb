package io.isoproof.checker.evidence;

import io.isoproof.checker.search.CycleAutomaton;
import io.isoproof.proof.AnomalyType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shortens a closed walk in linear time, so that the quadratic minimization gets a small input. It
 * only takes shortcuts other than rw, which cannot make the walk's class less severe. One thread
 * owns an instance, for one walk.
 */
final class WalkShortener {
  private final DependencyRelation relation;
  private final CycleAutomaton automaton;
  private final List<LoadedTransaction> path = new ArrayList<>();

  /** The first index in {@link #path} that appends to a key, or that belongs to a process. */
  private final Map<Long, Integer> firstAppenders = new HashMap<>();

  private final Map<Long, Integer> firstOfProcess = new HashMap<>();

  WalkShortener(DependencyRelation relation, AnomalyType type) {
    this.relation = relation;
    this.automaton = new CycleAutomaton(type);
  }

  List<LoadedTransaction> shortenWalk(List<LoadedTransaction> walk) {
    for (LoadedTransaction next : walk) {
      next.getKeys().forEach(key -> takeShortcut(firstAppenders.getOrDefault(key, -1), next));
      takeShortcut(firstOfProcess.getOrDefault(next.getRecorded().process(), -1), next);
      // Real time is not indexed, so sources are probed at doubling distances.
      for (int distance = Integer.highestOneBit(path.size()); distance > 1; distance /= 2) {
        takeShortcut(path.size() - distance, next);
      }
      pushTransaction(next);
    }
    return path;
  }

  private void takeShortcut(int sourceIndex, LoadedTransaction next) {
    if (sourceIndex >= 0
        && sourceIndex < path.size() - 1
        && hasShortcut(path.get(sourceIndex), next)) {
      while (path.size() > sourceIndex + 1) {
        LoadedTransaction removed = path.removeLast();
        removed.getKeys().forEach(key -> firstAppenders.remove(key, path.size()));
        firstOfProcess.remove(removed.getRecorded().process(), path.size());
      }
    }
  }

  private boolean hasShortcut(LoadedTransaction from, LoadedTransaction to) {
    return from.getRank() != to.getRank()
        && relation.listDependencies(from, to).stream()
            .anyMatch(
                dependency ->
                    dependency.getNextState(automaton, CycleAutomaton.RESTRICTED)
                        != CycleAutomaton.REJECTED);
  }

  private void pushTransaction(LoadedTransaction next) {
    for (long key : next.getKeys()) {
      if (!next.getAppends(key).isEmpty()) {
        firstAppenders.putIfAbsent(key, path.size());
      }
    }
    if (next.isOk()) {
      firstOfProcess.putIfAbsent(next.getRecorded().process(), path.size());
    }
    path.add(next);
  }
}
